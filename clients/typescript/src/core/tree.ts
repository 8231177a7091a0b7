// The two kinds of Merkle tree (spec/grid.md, "Trees").

import { type Bytes, concat, cut, range } from "./bytes.js";
import { powerOfTwoAtLeast } from "./code.js";
import { domainKey, keyed, short } from "./crypto.js";

export class Tree {
  constructor(
    private readonly nodeBytes: number,
    private readonly parent: (left: Bytes, right: Bytes) => Bytes,
  ) {}

  /**
   * The root of a tree of `width` leaves, given a run of them from index `first`. `sibling` is called for each node
   * that the run lacks, from the leaves up, and on each level for the left before the right.
   */
  climb(run: readonly Bytes[], first: number, width: number, sibling: () => Bytes): Bytes {
    if (width <= 1) return run[0]!;
    const level = first % 2 === 1 ? [sibling(), ...run] : [...run];
    if (level.length % 2 === 1) level.push(sibling());
    const parents = range(0, level.length / 2).map((i) => this.parent(level[2 * i]!, level[2 * i + 1]!));
    return this.climb(parents, first >> 1, width / 2, sibling);
  }

  /** The root over all the leaves, which are padded to `width`. */
  root(leaves: readonly Bytes[], width = powerOfTwoAtLeast(leaves.length)): Bytes {
    return this.rootAbove(leaves, 1, width);
  }

  /** The root of a tree of `width` leaves, given its first `nodes`, each over `span` leaves. Zeros pad the leaves. */
  rootAbove(nodes: readonly Bytes[], span: number, width: number): Bytes {
    let [level, padding]: [Bytes[], Bytes] = [[...nodes], new Uint8Array(this.nodeBytes)];
    for (let covered = 1; covered < width; covered *= 2) {
      if (covered >= span) {
        const children = level;
        level = range(0, Math.ceil(children.length / 2)).map((i) =>
          this.parent(children[2 * i]!, children[2 * i + 1] ?? padding),
        );
      }
      padding = this.parent(padding, padding);
    }
    return level[0]!;
  }

  /** The root to which `path` leads from `node`, which has `index` in its level. The caller checks the path's length. */
  follow(node: Bytes, index: number, path: Bytes): Bytes {
    const siblings = cut(path, this.nodeBytes);
    return this.climb([node], index, 2 ** siblings.length, () => siblings.shift()!);
  }
}

const LINE_NODE = domainKey("line node");
const SHORT_NODE = domainKey("short node");

export const fullTree = new Tree(32, (left, right) => keyed(LINE_NODE, concat(left, right)));
export const shortTree = new Tree(16, (left, right) =>
  short(keyed(SHORT_NODE, concat(left, right, new Uint8Array(32)))),
);
