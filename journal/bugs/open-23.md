# open-23: narrow downlinks cannot hold a full blob by the deadline

**Showed.** With 60% silent, and a quarter of the blob over a quarter of 100 Mbit/s, 4 of 4 members miss. Over a quarter of 250 Mbit/s none does (simulated, scaled down).

**Cause.** Where no count passes, a member must hold the blob. 32 MiB take 5.4 s at 50 Mbit/s, and 2.7 s at 100, before headers and the member's own lines (derived).

**Open.** No schedule can carry those bytes at 50 Mbit/s, and none was tried for 100. Builders fall back to a shorter blob.

**Test.** `scenarios/sizes/ratio-silent-narrow.toml` is expected to fail. `ratio-silent.toml` differs only in the downlink, and must pass. Both keep the full size's ratio of blob to downlink, which `--grid` does not. `mid-4000-ruthless.toml` keeps the uplinks' load.

**Found by.** The project's own records.
