// Tables whose filter and number of shown rows outlast a refresh of their page.

import { createElement, createNote, createSection } from "./dom.js";

const ROWS_PER_PAGE = 100;

/**
 * @param {ViewState} view
 * @param {string} title
 */
export function getTableState(view, title) {
  return view.tables[title] ??= { rowCount: ROWS_PER_PAGE, filterText: "" };
}

/**
 * Creates a table that shows its rows one page at a time.
 * @template Row
 * @param {Row[]} rows
 * @param {Columns<Row>} columns
 * @param {string} emptyText
 * @param {{rowCount: number}} state Holds the number of rows to show.
 * @returns {HTMLElement}
 */
export function createTable(rows, columns, emptyText = "None.", state = { rowCount: ROWS_PER_PAGE }) {
  if (rows.length === 0) {
    return createNote(emptyText);
  }
  const headings = createElement("tr", {}, ...Object.keys(columns).map((heading) => createElement("th", {}, heading)));
  const body = createElement("tbody");
  const moreButton = createElement("button");
  const appendRows = () => {
    for (const row of rows.slice(body.rows.length, state.rowCount)) {
      body.append(createElement("tr", {}, ...Object.values(columns).map((getCell) => createElement("td", {}, getCell(row)))));
    }
    moreButton.textContent = `Show more (${rows.length - body.rows.length} remaining)`;
    moreButton.hidden = body.rows.length === rows.length;
  };
  moreButton.addEventListener("click", () => {
    state.rowCount += ROWS_PER_PAGE;
    appendRows();
  });
  appendRows();
  return createElement("div", { class: "table" }, createElement("table", {}, createElement("thead", {}, headings), body), moreButton);
}

/**
 * @template Row
 * @param {Row} row
 * @param {Columns<Row>} columns
 */
function getRowText(row, columns) {
  return Object.values(columns).map((getCell) => getCell(row)).map((cell) => typeof cell === "string" ? cell : cell.textContent).join(" ");
}

/**
 * Creates a section with a table and a filter on the rows' text.
 * @template Row
 * @param {ViewState} view
 * @param {string} title
 * @param {Row[]} rows
 * @param {Columns<Row>} columns
 */
export function createFilteredSection(view, title, rows, columns) {
  const state = getTableState(view, title);
  const filter = createElement("input", { type: "search", placeholder: "Filter", "aria-label": `Filter ${title}`, value: state.filterText });
  const content = createElement("div", { class: "filtered" });
  const showMatches = () => {
    state.filterText = filter.value;
    const text = filter.value.trim().toLowerCase();
    const matches = text ? rows.filter((row) => getRowText(row, columns).toLowerCase().includes(text)) : rows;
    content.replaceChildren(createTable(matches, columns, text ? "No row matches the filter." : "None.", state));
  };
  filter.addEventListener("input", showMatches);
  showMatches();
  return createSection(`${title} (${rows.length})`, filter, content);
}
