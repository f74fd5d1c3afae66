// Rates over time. Nodes keep only running totals, so the page keeps the differences that it sees.

import { sum } from "./elements.js";

const KEPT_S = 300;
// After a longer gap between two polls, the tab was hidden or its node was frozen.
const GAP_S = 10;

function countersOf({ counters, cpu_s }, turnedAway) {
  const { cancelled, ...failures } = counters.jobs_failed;
  const labelled = (prefix, pairs) => Object.fromEntries(pairs.map(([k, v]) => [`${prefix} ${k}`, v]));
  return {
    cpu_s,
    accepted: counters.jobs_accepted,
    completed: counters.jobs_completed,
    background: counters.background_jobs_completed,
    onTime: counters.jobs_on_time,
    failed: sum(Object.values(failures)),
    failedInBackground: counters.background_jobs_failed,
    refused: sum(turnedAway.map((code) => counters.requests_refused[code] ?? 0)) - counters.others_turned_away,
    ...labelled("sum", [...counters.job_duration.sums_s.entries()]),
    ...labelled("bucket", [...counters.job_duration.counts.entries()]),
    ...labelled("steps", Object.entries(counters.steps_committed)),
    ...labelled("tokens", Object.entries(counters.output_tokens)),
  };
}

export class History {
  /** Each is {at, span_s, gained, prices}, oldest first. */
  samples = [];
  #last = new Map();
  #lastAt = null;
  #bounds = [];

  record(status, at) {
    const gained = {};
    let hasMissedSome = this.#lastAt === null || at - this.#lastAt > GAP_S;
    for (const { name, load } of [...status.nodes, ...status.runners].filter((node) => node.load)) {
      const now = countersOf(load, status.turned_away);
      const before = this.#last.get(name);
      this.#last.set(name, { workers: load.workers, at, counters: now });
      hasMissedSome ||= Boolean(before) && before.at !== this.#lastAt && now.cpu_s >= before.counters.cpu_s;
      // Totals are comparable only if the same workers gave them last time, without a restart.
      if (before?.at !== this.#lastAt || before.workers !== load.workers) continue;
      if (now.cpu_s < before.counters.cpu_s) continue;
      for (const [key, value] of Object.entries(now)) {
        gained[key] = (gained[key] ?? 0) + value - (before.counters[key] ?? 0);
      }
      gained[`cpu_s ${name}`] = now.cpu_s - before.counters.cpu_s;
      gained[`watched_s ${name}`] = at - before.at;
    }
    const prices = new Map(status.models.map((model) => [model.name, model.price]));
    if (hasMissedSome && status.recent_s) {
      // What the page did not see, as when it is fresh, the nodes remember of the last minute.
      this.samples = this.samples.filter((sample) => sample.at <= at - status.recent_s);
      const remembered = countersOf({ counters: status.recent, cpu_s: 0 }, status.turned_away);
      this.samples.push({ at, span_s: status.recent_s, gained: remembered, prices, isPartial: status.recent_lacks?.length > 0 });
    } else if (this.#lastAt !== null) {
      this.samples.push({ at, span_s: at - this.#lastAt, gained, prices });
    }
    this.samples = this.samples.filter((sample) => sample.at > at - KEPT_S);
    this.#lastAt = at;
    this.#bounds = status.buckets_s;
  }

  /** What happened in the `length_s` seconds up to `end`. */
  window(length_s, end = this.#lastAt) {
    const samples = this.samples.filter(({ at }) => at <= end && at > end - length_s);
    const span_s = sum(samples.map((sample) => sample.span_s));
    const count = (key) => sum(samples.map((sample) => sample.gained[key] ?? 0));
    const each = (prefix) => [...this.#bounds, Infinity].map((_, index) => count(`${prefix} ${index}`));
    return {
      span_s,
      // Of refusals, steps and tokens, which only the machine that saw them remembers.
      isPartial: samples.some((sample) => sample.isPartial),
      count,
      rate: (key) => count(key) / span_s,
      mean_s: () => sum(each("sum")) / sum(each("bucket")),
      quantile_s: (share) => quantile(each("bucket"), each("sum"), this.#bounds, share),
    };
  }
}

/** Takes a bucket's values to lie evenly around their mean, as widely as its bounds allow. */
export function quantile(counts, sums, bounds, share) {
  let rank = share * sum(counts);
  for (const [index, count] of counts.entries()) {
    if (count && rank <= count) {
      const mean = sums[index] / count;
      const reach = Math.min(mean - (bounds[index - 1] ?? 0), (bounds[index] ?? Infinity) - mean);
      return mean + reach * ((2 * Math.max(Math.ceil(rank), 1) - 1) / count - 1);
    }
    rank -= count;
  }
  return NaN;
}
