// Which of several gateways to call, and which of their downloads to set aside.
//
// Downloads share the caller's link, so only one goes on for long. One that was set aside is begun again once no other
// is half as fast as it was. So a gateway that slows down holds up no call. Only answers of one declared length
// compete, so a liar cannot win with one that never ends.

/** One call to the gateway with this index. */
export class Call {
  readonly end = new AbortController();
  received = 0;
  /** The length that its answer declares, or `Infinity` if it declares none or has outgrown it. */
  length = Infinity;
  /** Its bytes at the last review, and how many of those had come since the review before. */
  reviewed = 0;
  pace = 0;

  constructor(readonly index: number) {}

  /** Counts `bytes` more of an answer with this `declared` length. */
  add(bytes: number, declared: number): void {
    this.received += bytes;
    this.length = this.received <= declared ? declared : Infinity;
  }
}

/** The calls for one answer. */
export class Race {
  /** The gateways that have yet to be called, in order, each with its pace if it was set aside. */
  private readonly waiting: { index: number; pace: number; length: number }[];
  readonly running = new Set<Call>();

  constructor(indexes: number[]) {
    this.waiting = indexes.map((index) => ({ index, pace: Infinity, length: Infinity }));
  }

  /** The next call to make, if the fastest download has this `pace`. */
  next(pace: number): Call | undefined {
    const at = this.waiting.findIndex((gateway) => gateway.pace > 2 * pace);
    if (at < 0) return undefined;
    const call = new Call(this.waiting.splice(at, 1)[0]!.index);
    this.running.add(call);
    return call;
  }

  /**
   * Of the shortest downloads that have run since the last review, keeps the furthest among those that are at least half as fast
   * as the fastest. Gives its pace.
   */
  review(): number {
    for (const call of this.running) {
      [call.pace, call.reviewed] = [call.reviewed && call.received - call.reviewed, call.received];
    }
    const shortest = Math.min(
      Number.MAX_VALUE,
      ...[...this.running, ...this.waiting].map(({ length }) => length),
    );
    const downloads = [...this.running]
      .filter(({ pace, length }) => pace > 0 && length === shortest)
      .sort((a, b) => b.received - a.received);
    const fastest = Math.max(...downloads.map(({ pace }) => pace));
    const kept = downloads.find(({ pace }) => 2 * pace >= fastest);
    for (const call of downloads.filter((call) => call !== kept)) {
      this.running.delete(call);
      this.waiting.push(call);
      call.end.abort();
    }
    return kept?.pace ?? 0;
  }
}
