# custody-102: lowering `colluders_max` on a chain of version 2 made the last hour unreadable

**Showed.** 17 real validators ran version 2 with `colluders_max` 0.6, so each kept every blob. All were restarted with 0.34, as an operator would who wants shares. Each logged that its columns were
"torn or damaged", none of three accepted blobs could be read, and nodes began to count them as lost. Nothing had warned of it.

**Cause.** With stakes, or in version 2, the setting decides who keeps which columns, and how their file is laid out. Nodes work out the duties of old slots from today's setting.

**Fix.** The first slot of such a set marks the folder with the value, and a start with another is refused before any file is touched. Until then the setting is free, so a chain can lower it before it names version 2.
The message names the mark, which an operator removes if its value was a mistake.

**Not done.** The value cannot change on a chain that has named such a set, short of giving up the last hour. That would take making it a field of the validator set. A process that has had a wrong value from its first start is not detected.

**Test.** The case `changed_colluders`.

**Found by.** A tester.
