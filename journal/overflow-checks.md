# Overflow checks in release builds

A sum that wraps can become a wrong verdict or a wrong 404. A panic costs a restart, and a stranger who can cause it can repeat that. A right answer comes first, so the project's crates are built with the checks.
Libraries are not, since we fuzz few of them, and a wrap that their authors never saw would become a crash.

Each of the 19 fuzz targets ran for 30 s with the checks, and none overflowed. That is only 2,700 to 4,300 inputs for `streams` and `node`, and `datagram` [stopped early](bugs/checks-15.md).

**Cost.** Two simulated slots of `hostile-ruthless` at grid 64, on eight cores of an idle machine, alternately with 34ee9f2f. A real node's cost was not measured.

| | CPU seconds of three runs |
|---|---|
| Without | 106.3, 109.2, 109.9 |
| With | 111.4, 112.5, 100.0 |
