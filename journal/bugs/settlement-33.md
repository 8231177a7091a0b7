# settlement-33: `settlement register` fails beside the systemd unit

**Showed.** With the unit's `key_file`, the manual's command refused the key as readable by others, and could not have found its password (real, on files laid out as systemd does).

**Cause.** Only `CREDENTIALS_DIRECTORY` told a process of credentials, and an operator's shell lacks it. `doctor` reads the key the same way.

**Fix.** Without that variable, the folder is the unit's own. It exists while the service runs.

**Test.** The case `register_beside_the_unit`.

**Cost.** None. A unit with another name needs the variable.

**Found by.** The project's own review.
