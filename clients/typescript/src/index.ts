// The parts of the library that run anywhere, a browser included. The reader needs UDP, and is in `net/reader.ts`.

export { type Bytes, hex } from "./core/bytes.js";
export { DEADLINE_MS, parseValidatorSet, type ValidatorSet } from "./core/chain.js";
export {
  type Commitment,
  formatCommitment,
  type GenericCommitment,
  parseCommitment,
} from "./core/commitment.js";
export { checkEvidence, type Offence } from "./core/evidence.js";
export { Grid } from "./core/grid.js";
export {
  checkListing,
  checkProof,
  parseProof,
  type Proof,
  type ProofPart,
  type Trust,
  usualQuorum,
} from "./core/proof.js";
export { type Reason, Refusal } from "./core/refusal.js";
export { Api, ForeignDenial, HttpError, type Listing, type PutStatus } from "./net/api.js";
export { Gateways, GatewaysFailed } from "./net/gateways.js";
export { follow } from "./net/stream.js";
