name: test

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    - cron: "17 4 * * 1"

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    # The suite starts hundreds of processes, and is sized for 32 cores. Set the repository
    # variable TEST_RUNNER to the label of such a machine; the default one is much slower.
    runs-on: ${{ vars.TEST_RUNNER || 'ubuntu-latest' }}
    container: rust:1.95-bookworm
    timeout-minutes: 360
    steps:
      - uses: actions/checkout@v4
      - name: Keep the outside tools from run to run
        uses: actions/cache@v4
        with:
          path: ~/.cache/larkspur/tools
          key: tools-rust-1.95-bookworm-${{ hashFiles('.ci/tools', '.ci/install', 'tests/neon') }}
      - name: Install the outside tools, and run ./test
        run: .ci/run
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: test-logs
          path: target/test-logs

  advisories:
    if: github.event_name == 'schedule'
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: cargo install --locked cargo-deny
      - run: cargo deny check advisories
