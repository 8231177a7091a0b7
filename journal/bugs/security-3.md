# security-3: any device on the LAN was taken for the router

**Showed.** A device answered the UPnP search, and the node gave out that device's 11.6.6.6 as its own address. With 54 KB of XML it made the node grow by 903 MB (real, in network namespaces).

**Cause.** `igd-next` trusts its `allowed_gateway_ips` besides whoever answers, and not in place of that.

**Fix.** The library never trusts a responder on loopback, so the search is relayed through there. It then fetches only from the default gateway.

**Test.** `tests/operator_cases/false_router.py`.

**Cost.** None. The router itself is still trusted, and could send that XML.

**Found by.** The review.
