// The progress of a task, as its worker reports it.

export interface Progress {
  stage: string;
  /** From 0 to 1 within the stage. */
  ratio: number;
}

const REPORT_INTERVAL_MS = 100;

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

export class ProgressReporter {
  #stage = "";
  #reportedMs = 0;

  constructor(readonly send: (progress: Progress) => void) {}

  /** Also lets the worker handle its network events, which a loop of microtasks would starve. */
  async report(stage: string, ratio: number): Promise<void> {
    if (stage !== this.#stage || performance.now() - this.#reportedMs >= REPORT_INTERVAL_MS) {
      [this.#stage, this.#reportedMs] = [stage, performance.now()];
      this.send({ stage, ratio: Math.min(Math.max(ratio || 0, 0), 1) });
      await sleep(0);
    }
  }
}
