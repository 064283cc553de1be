// Every string becomes a text node, so no key or name is ever parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

/** Keeps the nodes that are unchanged, because replacing one clears the user's selection in it. */
export function replaceContent(id, ...children) {
  updateChildren(document.getElementById(id), createElement("div", "", ...children));
}

function updateChildren(parent, template) {
  const oldChildren = [...parent.childNodes];
  for (const newChild of [...template.childNodes]) {
    const oldChild = oldChildren.shift();
    if (oldChild === undefined) {
      parent.append(newChild);
    } else if (oldChild.cloneNode().isEqualNode(newChild.cloneNode())) {
      updateChildren(oldChild, newChild);
    } else {
      oldChild.replaceWith(newChild);
    }
  }
  for (const surplusChild of oldChildren) {
    surplusChild.remove();
  }
}

export function createBadge(className, text) {
  return createElement("span", `badge ${className}`, text);
}

/** The columns from `firstNumberColumn` on are aligned to the right. */
export function createTable(headings, firstNumberColumn, rows) {
  const createRow = (cellTagName, cells) =>
    createElement(
      "tr",
      "",
      ...cells.map((cell, index) =>
        createElement(cellTagName, index >= firstNumberColumn ? "number" : "", cell),
      ),
    );
  return createElement(
    "table",
    "",
    createRow("th", headings),
    ...rows.map((row) => createRow("td", row)),
  );
}

/** Shows a table in the element `id`, and hides that element's section while `rows` is empty. */
export function showOptionalTable(id, headings, firstNumberColumn, rows) {
  document.getElementById(id).parentElement.hidden = rows.length === 0;
  replaceContent(id, createTable(headings, firstNumberColumn, rows));
}

export function createDefinitions(entries) {
  return createElement(
    "dl",
    "",
    ...entries.flatMap(([term, value]) => [
      createElement("dt", "", term),
      createElement("dd", "", value),
    ]),
  );
}

/** Draws samples of a History, scaled from zero to their maximum. */
export function createAreaChart(label, samples) {
  const chart = document.createElementNS(SVG_NAMESPACE, "svg");
  chart.setAttribute("viewBox", "0 0 1 1");
  chart.setAttribute("preserveAspectRatio", "none");
  chart.setAttribute("role", "img");
  chart.setAttribute("aria-label", label);
  if (samples.length > 1) {
    const duration = samples.at(-1).seconds - samples[0].seconds;
    const maximum = Math.max(1, ...samples.map((sample) => sample.value));
    const points = samples.map(
      (sample) =>
        `${(sample.seconds - samples[0].seconds) / duration},${1 - sample.value / maximum}`,
    );
    const area = document.createElementNS(SVG_NAMESPACE, "polygon");
    area.setAttribute("points", `0,1 ${points.join(" ")} 1,1`);
    chart.append(area);
  }
  return chart;
}

/** Leaves the list alone if it is unchanged, because replacing it closes an open menu. */
export function setOptions(list, values, defaultValue) {
  if (values.join() !== [...list.options].map((option) => option.value).join()) {
    const selected = values.includes(list.value) ? list.value : defaultValue;
    list.replaceChildren(
      ...values.map((value) => new Option(value, value, false, value === selected)),
    );
  }
}
