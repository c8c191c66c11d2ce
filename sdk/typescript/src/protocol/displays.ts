/** The display fields of an item: a line of text, coded with the catalog's dictionary of prefix codes. */

import { check, decodeText, readOrSkip } from "./framing.js";
import { inflateInto } from "./tables.js";

const MAX_DISPLAY_LENGTH = 4096;
const MAX_CODED_BYTES = 1024;
const MAX_DICTIONARY_TEXT_BYTES = 1 << 17;
const MAX_CODE_LENGTH = 16;
const CODE_POINT_BIT_COUNT = 21;
const FIELD_COUNT = 7;

/** Plain text from the shop's catalog. Every field but `itemId` may be empty. */
export interface DisplayFields {
  itemId: string;
  title: string;
  category: string;
  brand: string;
  image: string;
  url: string;
  attributes: Record<string, string>;
}

/** The canonical code of one field: its symbols with code length 1, those with 2, and so on. */
type PrefixCode = string[][];

const codesByDictionary = new WeakMap<Uint8Array, PrefixCode[]>();

const splitTerminated = (text: string, terminator: string, maxCount = text.length) =>
  text.split(terminator, maxCount + 1).slice(0, -1);

/** An invalid `dictionary` has no codes. */
function getCodes(dictionary: Uint8Array): PrefixCode[] {
  let codes = codesByDictionary.get(dictionary);
  if (!codes) {
    const text = readOrSkip(() =>
      decodeText(inflateInto(dictionary, new Uint8Array(MAX_DICTIONARY_TEXT_BYTES))),
    );
    codes = splitTerminated(text ?? "", "\n", FIELD_COUNT).map((code) =>
      splitTerminated(code, "\r", MAX_CODE_LENGTH).map((symbols) => splitTerminated(symbols, "\0")),
    );
    codesByDictionary.set(dictionary, codes);
  }
  return codes;
}

function decodeSymbols(encoded: Uint8Array, codes: PrefixCode[]): string {
  const bitCount = 8 * encoded.length;
  let line = "";
  let position = 1;
  for (let field = 0; field < codes.length;) {
    const code = codes[field];
    let index = 0;
    let symbols = code[0];
    for (let length = 0; symbols; symbols = code[++length]) {
      index = 2 * index + ((encoded[position >> 3] >> (~position++ & 7)) & 1);
      if (index < symbols.length) break;
      index -= symbols.length;
    }
    check(!!symbols && position <= bitCount, "a display has an unassigned or truncated code");
    const symbol = symbols[index];
    if (symbol === "") {
      let codePoint = 0;
      for (const end = position + CODE_POINT_BIT_COUNT; position < end; position++)
        codePoint = 2 * codePoint + ((encoded[position >> 3] >> (~position & 7)) & 1);
      check(codePoint <= 0x10ffff && codePoint >> 11 !== 0xd800 >> 11, "a display has an invalid code point");
      line += String.fromCodePoint(codePoint);
    } else {
      line += symbol;
      if (symbol[symbol.length - 1] === "\t") field++;
    }
    checkLength(line.length);
  }
  return line;
}

const checkLength = (length: number, maxLength = MAX_DISPLAY_LENGTH) =>
  check(length <= maxLength, "a display exceeds its length limit");

const computeSlug = (title: string) =>
  (title.replace(/'/g, "").match(/[A-Za-z0-9]+/g) ?? []).join("-").toLowerCase();

// A line refers to its own fields with these characters, which are expanded in this order.
const REFERENCES: { character: string; getText: (fields: string[]) => string }[] = [
  { character: "\x01", getText: (fields) => fields[3] ?? "" },
  { character: "\x02", getText: (fields) => computeSlug(fields[1] ?? "") },
  { character: "\x03", getText: (fields) => fields[0] },
];

/** Return the text of up to FIELD_COUNT fields, or throw ProtocolError. */
export function decodeFields(encoded: Uint8Array, dictionary: Uint8Array): string[] {
  const isCoded = encoded[0] >= 128;
  checkLength(encoded.length, isCoded ? MAX_CODED_BYTES : MAX_DISPLAY_LENGTH);
  let line = isCoded ? decodeSymbols(encoded, getCodes(dictionary)) : decodeText(encoded.subarray(1));
  for (const { character, getText } of REFERENCES) {
    if (!line.includes(character)) continue;
    const parts = line.split(character);
    const text = getText(line.split("\t", 4));
    checkLength(line.length + (parts.length - 1) * (text.length - 1));
    line = parts.join(text);
  }
  return line.split("\t", FIELD_COUNT);
}

export function decodeDisplay(encoded: Uint8Array, dictionary: Uint8Array): DisplayFields {
  const [itemId, title = "", category = "", brand = "", image = "", url = "", text = ""] = decodeFields(
    encoded,
    dictionary,
  );
  const parts = text.split("\x1f");
  const pairs = Array.from({ length: parts.length >> 1 }, (_, index) =>
    parts.slice(2 * index, 2 * index + 2),
  );
  return { itemId, title, category, brand, image, url, attributes: Object.fromEntries(pairs) };
}
