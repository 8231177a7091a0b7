// Calls that go to one gateway after another, until one gives an answer that holds.

import { type Bytes, equal } from "../core/bytes.js";
import type { Commitment, GenericCommitment } from "../core/commitment.js";
import { keccak } from "../core/crypto.js";
import { checkListing, checkProof, parseProof, type Trust } from "../core/proof.js";
import { demand } from "../core/refusal.js";
import { type Api, HttpError, type Listing } from "./api.js";
import { Race } from "./race.js";
import { follow } from "./stream.js";

/** After this long without an answer, a read goes to the next gateway too. */
const READ_PATIENCE_MS = 3000;
/** The same for a put. By default a gateway has given it up by then, so two seldom publish it. */
const PUT_PATIENCE_MS = 70_000;
/** How long an answer may take to begin once another gateway has failed, which may be back by then. */
const SILENCE_MS = 180_000;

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

  /** The first result of `make`. A further gateway is called after each failure, and each `patienceMs` without one. */
  private ask<T>(patienceMs: number, make: (gateway: Api, signal: AbortSignal) => Promise<T>): Promise<T> {
    const race = new Race(this.all.map((_, turn) => (this.preferred + turn) % this.all.length));
    const errors: unknown[] = [];
    let timer: ReturnType<typeof setTimeout> | undefined;
    let silence: typeof timer;
    const endSilentCalls = () => {
      for (const call of race.running) {
        if (call.received === 0) call.end.abort(new Error("a gateway did not answer within the timeout"));
      }
    };
    const limitSilence = () => {
      clearTimeout(silence);
      silence = setTimeout(endSilentCalls, SILENCE_MS);
    };
    return new Promise<T>((resolve, reject) => {
      const callNext = async (pace: number): Promise<void> => {
        clearTimeout(timer);
        timer = setTimeout(() => callNext(race.review()), patienceMs);
        const call = race.next(pace);
        if (!call) return;
        if (errors.length > 0) limitSilence();
        try {
          const gateway = this.all[call.index]!.observed((bytes, declared) => call.add(bytes, declared));
          resolve(await make(gateway, call.end.signal));
          this.preferred = call.index;
        } catch (error) {
          if (!race.running.delete(call)) return;
          if (errors.length === 0) limitSilence();
          if (errors.push(error) < this.all.length) void callNext(0);
          else reject(new GatewaysFailed(errors, errors.join("; ")));
        }
      };
      void callNext(0);
    }).finally(() => {
      clearTimeout(timer);
      clearTimeout(silence);
      race.running.forEach((call) => call.end.abort());
      race.running.clear();
    });
  }
}
