# A reader of the manual

This was an independent check, by a model that was new to the project. It first read only the README, the known issues, the manual's nine pages and
the programs' output. It opened the code and the specification afterwards, to make its corrections true.

## What ran

Everything ran on one machine's loopback, with programs that were already built. The installs, NATs, S3, rollup clients and settlement were not tried.

| Step | Result |
|---|---|
| The README's put and get, the quick start, and the gateway page's devnet commands | They worked as printed. |
| Three validators and a builder, by the script in `chain.md` | They started as printed. |
| A fourth validator by `validator.md`, with a key under a password | It voted in slot 0, and again after a restart. It needed other ports and a loopback address. |
| A gateway by `gateway.md`, with an API key | A put of 20 kB came back intact, and an unknown Keccak commitment got 404. |
| A new consensus client of about 60 lines of Python, by `chain.md` | It worked at its first run. It drew committees, checked signatures and joined the restarted node again. All 20 slots had three votes of three. |

## Where it stumbled, and what changed

| Stumble | Change |
|---|---|
| Nothing said how to add a gateway to the local network. The form of `builder.gateways` was a guess. | `chain.md` has the steps, which were then run in a new folder. |
| The example client was called complete. It checks no signatures, calls no gateway and stops after three slots. | The page says so. |
| `validator.md` wrote `link` as an inline table. Adding `link.public_port`, as its NAT section advises, then gave "duplicate key". | The example has dotted keys. |
| A gateway and a validator on one host both want port 3100. | `gateway.md` warns of it. |
| The manual did not mention `jq`, the empty 204s, how to stop the local network, or where to find the current slot. | It does. |
| "Colluders", "member", "withhold", "ledger", "receipts", "abstain", "the open slot" and "the row code" came before any explanation. | Each is explained at that place, or replaced. |
| "Commitment" meant the builder's header in promise 1, and a payload's name elsewhere. | Both are defined. |
| The quick start's node warns of `thin_view`, and its simulation prints 421 "unavailable" and passes. | The page explains both. |
| The assumptions of promise 3 and of trusting silence could not be understood at a first reading. | They were rewritten, as were several dozen other sentences. |

## Faults in the programs' output

All six were real, and have been put right.

| Fault | Now |
|---|---|
| A node logged "cannot decide the next slot" for `thin_view`, and then decided that slot and voted in it. | For that cause it logs "may fail to decide". |
| Without `--validators`, `doctor` judged the check `blob` for 5,000 and 10,000 validators, and did not say that it assumed those sizes. | It says so, and names the option. |
| `doctor` said "ok" of a downlink measured as "at least 285 Mbit/s" when 500 was configured, and did not say what would fail. | It gives the limit, and says that the rest is not measured. |
| The error "line 8: duplicate key" did not name the key. | It does. |
| The simulator printed "all honest voters: held 16, no verdict 3" above `committee_on_time=1.0000`, and did not say why the three do not count. | A line says how many voters a fault touched. |
| After Ctrl-C, `larkspur devnet --slots 0` advised running `larkspur devnet --slots 0`. | It does not. |
