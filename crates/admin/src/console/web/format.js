// Numbers and times, the same on every screen: English digits, and UTC.

export const NONE = "–";

const round = (value, maximumFractionDigits) =>
  value.toLocaleString("en-US", { maximumFractionDigits });

export const count = (value) => round(value, 0);

/** An amount such as "1234.50", which may be too large for a number. */
export const decimal = (text) => text.replace(/^\d+/, (whole) => count(BigInt(whole)));

export const plural = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

export const compact = (value) => value.toLocaleString("en-US", { notation: "compact" });

export const rate = (value) => round(value, value < 10 ? 1 : 0);

export const percent = (fraction, digits = 0) => `${(fraction * 100).toFixed(digits)}%`;

export function duration(ms) {
  if (ms == null) return NONE;
  if (ms >= 1000) return `${round(ms / 1000, ms < 10_000 ? 2 : 0)} s`;
  return `${round(ms, ms < 1 ? 2 : ms < 10 ? 1 : 0)} ms`;
}

export function bytes(size) {
  if (size < 1e3) return `${size} B`;
  return size < 1e6 ? `${count(size / 1e3)} kB` : `${round(size / 1e6, 1)} MB`;
}

const iso = (timestampUs) => new Date(timestampUs / 1000).toISOString();

export const time = (timestampUs) => iso(timestampUs).slice(11, 19);

export const preciseTime = (timestampUs) => iso(timestampUs).slice(11, 22);

export const dateAndTime = (timestampUs) => `${iso(timestampUs).slice(0, 10)} ${time(timestampUs)}`;
