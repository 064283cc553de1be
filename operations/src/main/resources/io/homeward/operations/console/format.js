const UNKNOWN = "–";

function formatScaled(value, units) {
  if (value === null || value === undefined) {
    return UNKNOWN;
  }
  const power = Math.max(0, Math.min(units.length - 1, Math.floor(Math.log10(value) / 3)));
  const scaled = value / 1000 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 100 ? 1 : 0)} ${units[power]}`;
}

export function formatBytes(byteCount) {
  return formatScaled(byteCount, ["B", "kB", "MB", "GB", "TB", "PB"]);
}

export function formatBandwidth(bytesPerSecond) {
  return formatScaled(bytesPerSecond === null ? null : bytesPerSecond * 8, [
    "bps",
    "kbps",
    "Mbps",
    "Gbps",
    "Tbps",
  ]);
}

export function formatNumber(value, suffix = "") {
  return value === null
    ? UNKNOWN
    : value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 }) + suffix;
}

/** Formats `value`, or `lowerBound` while `value` is unknown. */
export function formatOrBound(format, value, lowerBound) {
  return value === null && lowerBound !== null ? `≥ ${format(lowerBound)}` : format(value);
}

export function formatDuration(seconds) {
  if (seconds === null || seconds < 120) {
    return formatNumber(seconds, " s");
  }
  if (seconds < 7200) {
    return formatNumber(seconds / 60, " min");
  }
  return seconds < 172_800
    ? formatNumber(seconds / 3600, " h")
    : formatNumber(seconds / 86_400, " days");
}
