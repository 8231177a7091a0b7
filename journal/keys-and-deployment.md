# Keys under a password, and running what is in deploy/

**Problem.** Keys lay in plain hex, under any permissions. The image had never been built, and no test ran the unit or the dashboard.

## The key's format

| Format | Verdict |
|---|---|
| EIP-2335, as Lighthouse has | It is for BLS keys. No tool that reads it could use an Ed25519 key, and Lighthouse's crate for it is not published. |
| Web3 secret storage | The same, for secp256k1. |
| age | Good, but it says nothing of what is inside, and brings a second stack of cryptography. |
| **Encrypted PKCS #8** | Chosen. It is the standard for Ed25519 keys, `openssl` reads and writes it, and most of its crates were in the build already. It added seven. |

The library's default cost for scrypt is N = 2^14 with p = 1, because `openssl` refuses more memory. We keep that memory and take p = 5.
Plain hex is still read, for devnets, and `keygen --from` puts such a key under a password.

A key or a password is refused if its group or others have any access, as in OpenSSH. That rule alone would refuse systemd's credentials,
whose access list shows as the group's bits. PostgreSQL excuses any file of root's for that. We excuse only the group's bits, and only in the
credentials' folder. API keys and the JWT secret are shared with other programs on purpose, and are not checked.

## What has been run

| File | How | What it does not show |
|---|---|---|
| `Containerfile` | `tools/check-image` builds both images with `buildah`. The operator's makes a key, runs a node as user 10001 and stops it. The lab's runs a devnet that passes its checks. It took 6 minutes (*real*). | No registry was in reach, so the two base images were made from Debian's packages and the machine's own Rust. `crun` does not support that machine's hybrid cgroups, so the programs ran in a chroot. |
| `larkspur.service` | `tests/deploy` has `systemd-analyze verify` check it. | It has not run under systemd. The credential is tested with the variable that systemd sets. |
| `dashboard.json`, `alerts.yml` | `tests/deploy` has Prometheus scrape a devnet. Every query must give a finite number, and every rule must evaluate. | Grafana has not drawn it. |

None of the three needed a change. The image stays out of CI, where it would add two release builds and a download of Debian.

## Side by side

Each document's commands had been tested alone and on free ports, which hid that their default ports collide. `tests/side-by-side` runs them
together, on those ports, in a network namespace. The example chain had two more faults. It took any answer on its port for its own gateway's,
and now asks for its own key. And it knew its folder by the genesis file, which a failed start never wrote. It now marks and locks the folder first.
