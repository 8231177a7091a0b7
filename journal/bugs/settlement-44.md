# settlement-44: a repeated put never settles in a new contract

**Showed.** A payload was put, the term changed, a contract was deployed, and the same bytes were put again. That put got 200 with the old slot's commitment, whose root the contract can never take (real). The relay of that payload fails at once and says why. A running relay says nothing.

**Cause.** Two promises conflict. A repeat within half an hour must give the same commitment, and a confirmed put must settle. [settlement-20](settlement-20.md) ended only Nitro's wait.

**Open. No fix exists with the deployed contract.** The repeat must get the first put's commitment, which names its slot. `verifyPayload` needs that slot's receipt. `submit` gives one only to a slot from the `first_slot` of one of its two terms, and terms only go forward. So whatever a gateway, a signer or a relay does, one promise breaks. These were rejected by reading:

- To publish a repeat again in each new term would publish twice whenever a client retries across a change of term.
- To do so only once the contract has passed the slot's term needs the gateway to know the contract. It has only the word of whoever calls `terms/N?newest=true`, and there may be several contracts.
- The relay cannot settle it another way. The contract takes no root from before its first term, whoever signs it.
- A running relay cannot even warn, since a repeat leaves nothing that tells it from the first put.
- `deploy` cannot begin a term earlier by itself. Only the term of `--term-id` is vouched for, and anybody can make up one that hands over to it. The relay would also pay for all of that term's roots.

**What works.** A first term that began half an hour or more before the deployment has every slot that a put can still be confirmed from. A put of the same bytes into another namespace is published anew, and its commitment settles.

**Test.** The marked case `settlement_of_a_repeat`, which also checks that remedy.

**Found by.** A tester, on real processes.
