# Serving Nitro, where "invalid" is final

Nitro counts a batch as empty for good if a provider's error has the words "certificate validation failed". A reader that says so once by mistake has forked from its chain.

[A validator contract](nitro-validator.md) has since replaced the first three of these choices.

| Choice | What lost, and why |
|---|---|
| Judge by the contract's receipt at the batch's block | At the latest block, a node that lags by one block calls a fresh certificate invalid. |
| First see that the node has that block on its chain | To rely on `eth_call` to fail for an unknown hash saves two calls. anvil does fail, but a lagging node that ignored the hash would empty a batch. |
| If that block's state is pruned, judge at the final block | An archive node would have been needed to sync. A missing receipt counts only if the batch's block is the final one or its ancestor. |
| Every error has a fixed text, and the cause goes to the log | To pass on the Ethereum node's message, or the JSON parser's, lets either empty a batch. The test's node fails with those very words. |
| The zero hash as a block can give "valid", and no "invalid" for a missing receipt | Nitro's poster reads its batch back with that hash before it posts. To demand a known block would have stopped every poster. |
| A store waits for finality | It limits a poster to about 17 kB/s (*derived*: 16 MiB in 16 minutes). But a relay that is mined again has another anchor, and the batch is lost. So [no lesser depth is taken](bugs/open-2.md). |
| A JWT is signed with an API key | A secret of its own would have had no name, quota or bill. |
| jsonrpsee's formats, on the gateway's own server | Its server reads bodies and keeps answers outside the rations of memory. |
| A repeated start of a stream opens another | Nitro's receiver refuses it. The hash in that call authenticates nothing, and a client that lost the answer would be refused too. |

Not tried: an anchor that survives a reorganisation, which would end the wait for finality. It must still be unknown when a certificate that is invalid is posted.

## Times

*Real*, from one run on a loaded machine: a devnet of eight validators with the full grid and slots of 6 s, anvil, and `depth = "latest"`. Each time includes a Python client's JSON.

| Batch | `store` | `recoverPayload` | Both forms | `generateReadPreimageProof` | `larkspur get` |
|---|---|---|---|---|---|
| 1 kB, over HTTP | 8.9 s | 6 ms | 5 ms | 10 ms | 30 ms |
| 16 MiB, over HTTP | 23.6 s | 295 ms | 378 ms | 170 ms | 249 ms |
| 16 MiB, over WebSocket | 21.6 s | 514 ms | 761 ms | 367 ms | 449 ms |

The gateway's memory peaked at 198 MB. With two of the eight validators paused, a store was told to fall back after 64 s.
