# open-4: a gateway cannot get a certificate or listings that it lacks from its sources

**Fixed in part.** The archive's rounds check `settlement/`, and [the last hour is repaired](settlement-7.md). Terms and lists of puts are repaired at any age. A proof is served even if its slot's certificate is lost.

**Open.** A gateway that never heard a slot's shares, or that loses its listings after their hour, cannot prove its payloads until its operator copies `settlement/` from another. A fix needs two more parts in the protocol between sources. It was not tried.

**Test.** The case `settlement_objects`, and the marked case `settlement_from_sources`.

**Found by.** The project's own review.
