// The fewest lanes with which the honest pass a count: the duties of version 2 (spec/shares.md).
//
// Every result must be the same to the last bit as in any other implementation, so the order of the operations
// is the specification's, and `Math.exp` and `Math.log` are not used.

const [AIM, MARGIN, DOWN, RICHEST, LEVELS] = [0.55, 0.00005, 0.05, 16, 2047];

/** Some validators with nearly the same stake: how many, the share of the richest, and that of all. */
interface Class {
  size: number;
  each: number;
  together: number;
}

/** What a set's lanes depend on besides its stakes. `colludersMax` is in thousandths. */
export interface Bounds {
  lanes: number;
  colludersMax: number;
  lanesMax: number | undefined;
  /** Whether version 1 would give each validator a single lane. */
  isLarge: boolean;
}

function exp(x: number): number {
  let power = 1 + x / 2 ** 20;
  for (let i = 0; i < 20; i++) power *= power;
  return power;
}

function ln(x: number): number {
  for (let i = 0; i < 20; i++) x = Math.sqrt(x);
  return (x - 1) * 2 ** 20;
}

function rung(number: number): number {
  return Number(BigInt(64 + (number % 64)) << BigInt(number >> 6)) / 64;
}

function bisect(low: number, high: number, holds: (number: number) => boolean): number {
  while (low < high) {
    const middle = (low + high) >> 1;
    if (holds(middle)) high = middle;
    else low = middle + 1;
  }
  return low;
}

function classesOf(richestFirst: bigint[]): Class[] {
  const total = richestFirst.reduce((a, b) => a + b);
  const runs: { key: bigint; size: number; first: bigint; sum: bigint }[] = [];
  for (const stake of richestFirst) {
    const [units, last] = [(stake << 32n) / total, runs.at(-1)];
    const dropped = BigInt(Math.max(units.toString(2).length - 6, 0));
    const key = (units >> dropped) << dropped;
    if (runs.length > RICHEST && last?.key === key) [last.size, last.sum] = [last.size + 1, last.sum + stake];
    else runs.push({ key, size: 1, first: stake, sum: stake });
  }
  const share = (stake: bigint): number => Number(stake) / Number(total);
  return runs.map(({ size, first, sum }) => ({ size, each: share(first), together: share(sum) }));
}

class Forecast {
  private readonly colluding: number;
  private readonly chanceWithin = [1];
  private readonly surprise: number;

  constructor(
    private readonly bounds: Bounds,
    private readonly classes: Class[],
  ) {
    const { lanes } = bounds;
    this.colluding = bounds.colludersMax / 1000;
    for (let drawn = 0; drawn < lanes / 2; drawn++) {
      this.chanceWithin.push((this.chanceWithin[drawn]! * (lanes / 2 - 1 - drawn)) / (lanes - drawn));
    }
    this.surprise = ln(8e9 / this.chanceWithin[lanes / 2 - 1]!);
  }

  /** The lanes that a count needs of each class. */
  choose(): number[] {
    const { lanes, colludersMax, lanesMax, isLarge } = this.bounds;
    const honest = (950 - colludersMax) / 1000;
    const freeLevel = this.lowestLevel(lanes / 2, AIM, false) ?? LEVELS;
    const free = this.sum(this.kept(freeLevel, lanes / 2));
    const withSlack = (cap: number, isNamed: boolean, quarters: number): number[] | undefined => {
      const level = this.lowestLevel(cap, AIM, isNamed);
      const kept = level === undefined ? undefined : this.kept(level, cap);
      return kept && 4 * this.sum(kept) <= quarters * free ? kept : undefined;
    };
    if (lanesMax === undefined) {
      if (isLarge && this.passes(this.kept(0, 1), honest)) return this.kept(0, 1);
      return withSlack(lanes / 4, false, 5) ?? this.kept(freeLevel, lanes / 2);
    }
    const cap = Math.min(lanesMax, lanes / 2);
    const without = (): number =>
      this.lowestLevel(cap, honest, true) ?? this.lowestLevel(cap, honest + DOWN, true) ?? 0;
    return withSlack(cap, true, 8) ?? this.kept(Math.max(without(), freeLevel), cap);
  }

  private kept(level: number, cap: number): number[] {
    return this.classes.map(({ each }) => {
      const gain = exp(rung(level) * each) - 1;
      let lanes = 1;
      while (lanes < cap && this.chanceWithin[lanes]! * gain > 0.25) lanes++;
      return lanes;
    });
  }

  private sum(kept: number[]): number {
    return this.classes.reduce((sum, { size }, at) => sum + size * kept[at]!, 0);
  }

  private lowestLevel(cap: number, share: number, isNamed: boolean): number | undefined {
    const isEnough = (level: number): boolean =>
      this.passes(this.kept(level, cap), share, isNamed ? cap : undefined);
    return isEnough(LEVELS) ? bisect(0, LEVELS, isEnough) : undefined;
  }

  private passes(kept: number[], share: number, cap?: number): boolean {
    const lead = share - MARGIN - this.colluding - DOWN;
    if (this.mostServed(kept, 0) <= lead || this.hasLead(kept, share)) return true;
    return (
      cap !== undefined && 8 * cap >= this.bounds.lanes && this.mostServed(this.asDealt(kept, cap), 6) <= lead
    );
  }

  private mostServed(kept: number[], moreSurprise: number): number {
    const bound = (tiltRung: number): number => {
      const tilt = rung(tiltRung);
      const lnMoment = this.greatest(1 - this.colluding, kept, (each, lanes) => {
        const [chance, gain] = [this.chanceWithin[lanes]!, tilt * each];
        return chance === 0 ? 0 : (gain + ln(chance + (1 - chance) / exp(gain))) / each;
      });
      return (lnMoment + this.surprise + moreSurprise) / tilt;
    };
    return bound(bisect(256, 1280, (tiltRung) => bound(tiltRung) <= bound(tiltRung + 1)));
  }

  private asDealt(kept: number[], cap: number): number[] {
    const { lanes } = this.bounds;
    let untouched = 1;
    return kept.map((own, at) => {
      if (at >= RICHEST || own !== cap) return own;
      untouched *= (lanes - cap) / lanes;
      return untouched < 0.4375 ? lanes / 2 : own;
    });
  }

  private hasLead(kept: number[], share: number): boolean {
    const [c, { lanes }] = [this.colluding, this.bounds];
    const squares = (part: number): number => this.greatest(part, kept, (each, own) => each / own);
    const scatter = (yeses: number): number => c * c * squares(1) + (1 - 2 * c) * squares(yeses);
    const shortfall = (0.4 * Math.sqrt(lanes) + 2) * Math.sqrt(scatter(share));
    return (share - c) * (0.5 + 1 / lanes) - shortfall >= DOWN + Math.sqrt((scatter(c) * this.surprise) / 2);
  }

  private greatest(part: number, kept: number[], rateOf: (each: number, lanes: number) => number): number {
    const rates = this.classes.map(({ each, together }, at) => ({ rate: rateOf(each, kept[at]!), together }));
    let [sum, left] = [0, part];
    for (const { rate, together } of rates.sort((a, b) => b.rate - a.rate)) {
      sum += rate * Math.min(together, left);
      left -= Math.min(together, left);
    }
    return sum;
  }
}

/** How many lanes each validator keeps, by its number. */
export function fewestLanes(stakes: ReadonlyMap<number, bigint>, bounds: Bounds): Map<number, number> {
  const richestFirst = [...stakes].sort(([a, one], [b, other]) => Number(other - one) || a - b);
  const classes = classesOf(richestFirst.map(([, stake]) => stake));
  const byRank = new Forecast(bounds, classes).choose().flatMap((forCount, at) => {
    const forSamples = Math.ceil(bounds.lanes * (1 - 1 / exp(4.5 * classes[at]!.each)));
    return Array(classes[at]!.size).fill(
      Math.min(Math.max(forCount, forSamples), bounds.lanesMax ?? Infinity),
    );
  });
  return new Map(richestFirst.map(([number], rank) => [number, byRank[rank]]));
}
