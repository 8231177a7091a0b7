"""What `./test` runs, and how it shares the machine among those steps.

| Module | Its job |
|---|---|
| `step` | what a step is, and how its end is judged |
| `plan` | finds every step in the tree |
| `marks` | finds the marks of known bugs |
| `suites` | builds the Rust test programs once, and runs them without Cargo |
| `costs` | what each step cost when it was last recorded |
| `cores` | divides the processors among the lanes |
| `scheduler` | starts the steps, longest first |
| `report` | prints their ends, and the table of times |
| `main` | the command line |
"""
