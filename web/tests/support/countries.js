// Writes a database in MaxMind's format, whose search tree has one node.

import { writeFile } from "node:fs/promises";

/** Encodes short strings, 16-bit integers, empty arrays and small maps. A BigInt has 64 bits. */
function encode(value) {
  if (typeof value === "string") {
    return [0x40 | value.length, ...Buffer.from(value)];
  } else if (typeof value === "number") {
    return [0xa2, value >> 8, value & 0xff];
  } else if (typeof value === "bigint") {
    return [0x01, 0x02, Number(value)];
  } else if (Array.isArray(value)) {
    return [0x00, 0x04];
  }
  return [0xe0 | Object.keys(value).length, ...Object.entries(value).flat().flatMap(encode)];
}

/** The IPv4 addresses below 128.0.0.0 are in the first country, and the others in the second. */
export function writeCountryDatabase(path, countries) {
  const [first, second] = countries.map((code) => encode({ country: { iso_code: code } }));
  const [nodeCount, separator] = [1, Array(16).fill(0)];
  const tree = [0, first.length].flatMap((offset) => [0, 0, nodeCount + separator.length + offset]);
  const metadata = encode({
    binary_format_major_version: 2,
    binary_format_minor_version: 0,
    build_epoch: 1n,
    database_type: "Test-Country",
    description: {},
    ip_version: 4,
    languages: [],
    record_size: 24,
  });
  // The node count is the only 32-bit integer.
  metadata[0]++;
  metadata.push(...encode("node_count"), 0xc1, nodeCount);
  const marker = [0xab, 0xcd, 0xef, ...Buffer.from("MaxMind.com")];
  return writeFile(
    path,
    Buffer.from([...tree, ...separator, ...first, ...second, ...marker, ...metadata]),
  );
}
