# unit-1: under the unit, a backup of the archive holds only a link

**Showed.** `tar` of `/var/lib/larkspur-archive/` had one entry, and a confirmed put got 503 after the restore. With a volume mounted there, the service never started. A second service on the host took the archive from the gateway's user.

**Cause.** With `DynamicUser`, systemd keeps each state folder in `/var/lib/private`, and gives each service another user.

**Fix.** The unit has the user `larkspur`, and spells out the protections that `DynamicUser` implied.

**Not covered.** Files that root copies into the archive still need `chown`, which the unit says.

**Test.** `tests/deploy` checks the unit's user. No test of the project boots systemd.

**Cost.** An operator must make that user.

**Found by.** A tester, under a real systemd.
