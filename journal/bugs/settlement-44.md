# settlement-44: a repeated put never settles in a new contract

**Showed.** A payload was put, the term changed, a contract was deployed, and the same bytes were put again. That put got 200 with the old slot's commitment, whose root the contract can never take (real). The relay of that payload fails at once and says why. A running relay says nothing.

**Cause.** Two promises conflict. A repeat within half an hour must give the same commitment, and a confirmed put must settle. [settlement-20](settlement-20.md) ended only Nitro's wait.

**Open.** No fix was built. Each of these was rejected by reading:

- To publish a repeat again in each new term would publish twice whenever a client retries across a change of term.
- To do so only once the contract has passed the slot's term needs the gateway to know the contract. It has only the word of whoever calls `terms/N?newest=true`, and there may be several contracts.
- The relay cannot settle it another way. The contract takes no root from before its first term, whoever signs it.
- A running relay cannot even warn, since a repeat leaves nothing that tells it from the first put.

**What works.** A put of the same bytes into another namespace is published anew, and its commitment settles.

**Test.** The marked case `settlement_of_a_repeat`, which also checks that remedy.

**Found by.** A tester, on real processes.
