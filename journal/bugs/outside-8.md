# outside-8: a gateway without keys serves everybody behind a proxy that adds no header

**Showed.** Behind nginx 1.22 with `proxy_http_version 1.1`, a gateway without keys took puts and answered gets and proofs for a caller off loopback (real).
So it did with a kept-alive `upstream`, and with the usual headers for WebSockets. The guide said that it answers 401 behind any proxy but one that only copies TCP.
With HTTP/1.0, a kept `Host` or `X-Forwarded-For`, all six routes that were tried gave 401.

**Cause.** A proxy was [known by its signs](../safe-defaults.md#small-puts-and-a-proxy-on-the-same-host). This one rewrites `Host` to the gateway's own address and adds nothing,
so its call is the same as a local client's.

**Fix.** No rule on headers can tell the two apart, so that guessing is gone. A gateway starts only with API keys or `gateway.open = true`, on loopback too. The devnet and `larkspur join` write that setting. A reload that finds it gone closes the gateway.

**Test.** `signless_proxy` in `tests/operator_cases`.

**Cost.** A local gateway without keys needs one more line before it is upgraded. So does a validator with such a gateway, which otherwise does not start.

**Found by.** An independent check.
