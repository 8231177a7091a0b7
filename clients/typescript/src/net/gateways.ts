// Calls that go to one gateway after another, until one gives an answer that holds.

import { type Bytes, equal } from "../core/bytes.js";
import type { Commitment, GenericCommitment } from "../core/commitment.js";
import { keccak } from "../core/crypto.js";
import { checkListing, checkProof, parseProof, type Trust } from "../core/proof.js";
import { demand } from "../core/refusal.js";
import { type Api, HttpError, type Listing } from "./api.js";
import { follow } from "./stream.js";

/** After this long without an answer, a read goes to the next gateway too. */
const READ_PATIENCE_MS = 3000;
/** The same for a put. By default a gateway has given it up by then, so two seldom publish it. */
const PUT_PATIENCE_MS = 70_000;

/** Every gateway has failed a call. `errors` has what each gave. */
export class GatewaysFailed extends AggregateError {
  /** Whether every one of them says that the payload was never published. */
  get isNotFound(): boolean {
    return this.errors.every((error) => error instanceof HttpError && error.status === 404);
  }
}

/** Some gateways of one chain. The one that last answered is asked first. */
export class Gateways {
  private preferred = 0;

  constructor(private readonly all: Api[]) {
    if (all.length === 0) throw new Error("no gateway was given");
  }

  /** Puts a payload, and returns its commitment once it is confirmed. One that fails may still be published. */
  put(payload: Bytes, namespace?: string): Promise<GenericCommitment> {
    return this.ask(PUT_PATIENCE_MS, (gateway, signal) => gateway.publish(payload, namespace, signal));
  }

  /** The payload that `commitment` names, checked against its digest. */
  get(commitment: Commitment): Promise<Bytes> {
    return this.ask(READ_PATIENCE_MS, async (gateway, signal) => {
      const payload = await gateway.payload(commitment, signal);
      demand(equal(keccak(payload), commitment.digest), "other_commitment");
      return payload;
    });
  }

  /** Fetches and checks the proof that `commitment` was published, given the facts of its slot. */
  verify(commitment: Commitment, trust: Trust): Promise<GenericCommitment> {
    return this.ask(READ_PATIENCE_MS, async (gateway, signal) =>
      checkProof(parseProof(await gateway.proof(commitment, signal)), trust, commitment),
    );
  }

  /** All that the blob of `slot` lists in `namespace`, by a proof that none is left out. */
  verifyListing(namespace: string, slot: bigint, trust: Trust): Promise<GenericCommitment[]> {
    return this.ask(READ_PATIENCE_MS, async (gateway, signal) =>
      checkListing(parseProof(await gateway.listingProof(namespace, slot, signal)), trust, namespace, slot),
    );
  }

  /** The listing of `namespace` in every slot from `from` on, each once and in order. */
  follow(namespace: string, from: bigint, signal?: AbortSignal): AsyncGenerator<Listing> {
    return follow(this.all, namespace, from, signal);
  }

  /** The first result of `call`. A further gateway is called after each failure, and each `patienceMs` without one. */
  private ask<T>(patienceMs: number, call: (gateway: Api, signal: AbortSignal) => Promise<T>): Promise<T> {
    const [first, errors, end] = [this.preferred, [] as unknown[], new AbortController()];
    let called = 0;
    let timer: ReturnType<typeof setTimeout> | undefined;
    return new Promise((resolve, reject) => {
      const callNext = async (): Promise<void> => {
        clearTimeout(timer);
        if (called === this.all.length) return;
        const index = (first + called++) % this.all.length;
        timer = setTimeout(callNext, patienceMs);
        try {
          resolve(await call(this.all[index]!, end.signal));
          [this.preferred, called] = [index, this.all.length];
          end.abort();
        } catch (error) {
          if (errors.push(error) === this.all.length) reject(new GatewaysFailed(errors, errors.join("; ")));
        }
        void callNext();
      };
      void callNext();
    });
  }
}
