// One negotiation, round by round: which sites were asked, when, and what each replied.

import { describeDecline, describeShortage } from "./codes.js";
import { createHtml, createId, createSpan, createTable } from "./dom.js";
import { formatDecimal, formatDuration, formatLatency, formatPercent } from "./format.js";

/** @type {Record<Offer["result"], [Tone, string]>} */
const RESULTS = {
  won: ["good", "✓ won"],
  lost: ["info", "bid"],
  declined: ["warning", "✕ declined"],
  no_reply: ["neutral", "no reply"],
  unrecognized: ["neutral", "unrecognized"],
};

/** @param {Move} move */
function createOfferTable({ offers, decision_ms: decisionMs }) {
  const endMs = Math.max(0.001, decisionMs, ...offers.map((offer) => offer.replied_ms ?? offer.asked_ms));
  const rows = offers
    .toSorted((left, right) => left.round - right.round)
    .map((offer, index, sorted) => {
      const [tone, label] = RESULTS[offer.result];
      const bar = createSpan(`interval ${tone}`);
      bar.style.marginLeft = formatPercent(offer.asked_ms / endMs, 1);
      bar.style.width = formatPercent(((offer.replied_ms ?? endMs) - offer.asked_ms) / endMs, 1);
      bar.role = "img";
      bar.title = `Asked at ${formatDuration(offer.asked_ms)}`;
      if (offer.replied_ms !== undefined) bar.title += `, replied at ${formatDuration(offer.replied_ms)}`;
      return [
        offer.round === sorted[index - 1]?.round ? "" : String(offer.round),
        createId(offer.site),
        formatLatency(offer.rtt_ms),
        createSpan(`pill ${tone}`, label),
        offer.reason
          ? describeDecline(offer.reason)
          : offer.price === undefined
            ? ""
            : `price ${formatDecimal(offer.price)}`,
        bar,
      ];
    });
  return createHtml(
    "div",
    { class: "offers" },
    createTable(["Round", "Site", "Round trip", "Reply", "Detail", `0 to ${formatDuration(endMs)}`], rows),
  );
}

/** @param {Candidate[]} candidates */
const createCandidateTable = (candidates) =>
  createTable(
    ["Nearest sites", "Round trip", "Why not"],
    candidates.map(({ site, rtt_ms: rttMs, reason, shortages = [] }) => [
      createId(site),
      rttMs === undefined ? "–" : formatLatency(rttMs),
      createSpan(
        "",
        describeDecline(reason),
        ...shortages.map((shortage) => createHtml("p", { class: "muted" }, describeShortage(shortage))),
      ),
    ]),
  );

/** @param {Move} move */
export const createNegotiation = (move) => [
  ...(move.offers.length ? [createOfferTable(move)] : []),
  ...(move.candidates.length ? [createCandidateTable(move.candidates)] : []),
];
