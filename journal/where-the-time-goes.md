# Where the time goes

## The question, written before the run

**In one real slot of the full size, when does each phase end, what do the machines do meanwhile, and why are the last members last?**
[The last run on many machines](the-last-run-on-many-machines.md) recorded verdicts, packets and round trips. It did not split a host's time into computing, sending, disk and waiting,
and the work on speed needs that split before it chooses. One machine of 32 cores carries 640 processes and four seats, so it cannot answer.

The smallest cluster that can is about 330 hosts of five cores: one for each seat would be 400, and at 352 a calm slot only just passed. It plays one slot each of `calm`, `hostile-silent` and `hostile-ruthless`,
with the programs of 4bc85499, which later tables are compared with. No host is left out for a slow interface, since that may have hurt the last run. Four hosts rehearse the commands first.
