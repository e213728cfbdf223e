// Lets only so many pieces of work run at once. The rest wait, in their order.

export class Gate {
  /** @type {(() => void)[]} */
  #queue = [];
  #free;

  /** @param {number} atOnce */
  constructor(atOnce) {
    this.#free = atOnce;
  }

  /** @returns {boolean} */
  hasQueue() {
    return this.#queue.length > 0;
  }

  /** @template T @param {() => Promise<T>} work @returns {Promise<T>} */
  async pass(work) {
    if (this.#free > 0) this.#free--;
    else await new Promise((resolve) => this.#queue.push(() => resolve(null)));
    try {
      return await work();
    } finally {
      const next = this.#queue.shift();
      if (next) next();
      else this.#free++;
    }
  }
}
