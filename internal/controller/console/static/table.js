// Tables whose filter and number of shown rows outlast a refresh of their page.

import { createElement, createNote, createSection } from "./dom.js";
import { formatNumber } from "./format.js";

const ROWS_PER_PAGE = 100;

/**
 * @param {ViewState} view
 * @param {string} title
 */
export function getTableState(view, title) {
  return view.tables[title] ??= { rowCount: ROWS_PER_PAGE, filterText: "", redraw: () => view.redraw() };
}

/** @param {Content} cell */
function getCellText(cell) {
  return typeof cell === "string" ? cell : cell.textContent ?? "";
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Columns<Row>} columns The first one identifies a row across refreshes.
 * @param {string} emptyText
 * @param {TableState} [state] With it, the table shows its rows one page at a time.
 * @returns {HTMLElement}
 */
export function createTable(rows, columns, emptyText = "None.", state) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const headings = createElement("tr", {}, ...Object.keys(columns).map((heading) => createElement("th", {}, heading)));
  const body = createElement("tbody");
  for (const row of rows.slice(0, state?.rowCount)) {
    const cells = Object.values(columns).map((getCell) => getCell(row));
    body.append(createElement("tr", { "data-key": getCellText(cells[0]) }, ...cells.map((cell) => createElement("td", {}, createElement("span", {}, cell)))));
  }
  const container = createElement("div", { class: "table" }, createElement("table", {}, createElement("thead", {}, headings), body));
  if (state && rows.length > state.rowCount) {
    const moreButton = createElement("button", {}, `Show more (${rows.length - state.rowCount} remaining)`);
    moreButton.onclick = () => {
      state.rowCount += ROWS_PER_PAGE;
      state.redraw();
    };
    container.append(moreButton);
  }
  return container;
}

/**
 * Creates a section with a table and a filter on the rows' text.
 * @template Row
 * @param {ViewState} view
 * @param {string} title
 * @param {Row[]} rows
 * @param {Columns<Row>} columns
 * @param {Content[]} footer
 */
export function createFilteredSection(view, title, rows, columns, ...footer) {
  const state = getTableState(view, title);
  const filter = createElement("input", { type: "search", placeholder: "Filter", "aria-label": `Filter ${title}`, value: state.filterText });
  filter.oninput = (event) => {
    state.filterText = /** @type {HTMLInputElement} */ (event.target).value;
    state.redraw();
  };
  const text = state.filterText.trim().toLowerCase();
  const getCells = Object.values(columns);
  const matches = text ? rows.filter((row) => getCells.map((getCell) => getCellText(getCell(row))).join(" ").toLowerCase().includes(text)) : rows;
  const table = createTable(matches, columns, text ? "No row matches the filter." : "None.", state);
  const section = createSection(`${title} (${formatNumber(rows.length)})`, filter, createElement("div", { class: "filtered" }, table), ...footer);
  section.dataset.key = title;
  return section;
}
