# An archive describes itself

A gateway took whatever lay at `archive.location` for its archive, and its settings for the ledger's extent. That lost puts ([archive-1](bugs/archive-1.md)) and denied batches ([archive-7](bugs/archive-7.md)). The options were judged by argument, and none was measured.

## Which archive it is

| Option | Outcome |
|---|---|
| Note the location | An unmounted volume has the same one, and a move to S3 has another. |
| Never make the folder | A mount point exists, and S3 has no folders. |
| Refuse to start | A validator must not stop for its archive, and gets can still be served. |
| A random identity in the archive, noted in `data_dir` | Chosen. Copies and backups have it too. |

A backup from before identities has none. It is taken if it has the noted origin, or, where there is no origin, if it has records at the start. So a new archive must get an identity of its own before either.

`begin-ledger` is not the step that accepts another archive, since a start script may run it every time. The step is to remove the note.

A foreign archive still gets records, and the last hour's payloads. If the true one is lost, those could not be had later.

## How far back it answers

`reach` records only what has been filled. To write `history_from` there before filling would have made its default of 0 permanent. A gateway also follows the records back from its first slot, which covers archives that bb811bb2 filled.

## Wrong guesses

- Any record that lacked a put with a receipt first stopped all 404s. That is needed only if it is of another blob.
- The inventory first lay under `inventory/slots/`, which a filter for `slots/` also matched.
