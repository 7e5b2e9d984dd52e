// Helpers that all sections share. Text enters the page only as text, never as markup, which prevents script injection.

const TIMEOUT_MS = 20_000;

export class Refusal extends Error {}

export async function ask(path, query = {}) {
  const headers = sessionStorage.token ? { authorization: `Bearer ${sessionStorage.token}` } : {};
  const reply = await fetch(`${path}?${new URLSearchParams(query)}`, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (reply.ok) return reply.json();
  throw new (reply.status === 401 ? Refusal : Error)((await reply.text()).trim());
}

export const byId = id => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) element[name] = value;
    else if (name === 'style') element.style.cssText = value;
    else if (value) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter(child => child || child === 0));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export function show(id, ...children) {
  byId(id).replaceChildren();
  fill(byId(id), {}, children);
}

export const bar = (share, tone) =>
  html('div', { class: `bar ${tone}` }, html('i', { style: `width: ${100 * Math.min(share || 0, 1)}%` }));
export const fact = (name, value) => html('div', { class: 'fact' }, html('span', {}, name), html('span', {}, value));
export const pill = (tone, text) => html('span', { class: `pill ${tone}` }, text);
// Commands stand between backticks.
export const withCode = text => text.split('`').map((part, at) => (at % 2 ? html('code', {}, part) : part));
export const legend = entries =>
  html('div', { class: 'legend' }, entries.map(([tone, name]) => html('span', { class: tone }, name)));

// The attributes that give an element a tooltip. `title` and `facts` are called only on hover.
export const tip = (title, facts, onPoint = () => {}) => ({
  onpointermove(event) {
    event.stopPropagation();
    show('tip', html('h3', {}, title()), facts().map(([name, value]) => fact(name, value)));
    const box = byId('tip');
    box.hidden = false;
    box.style.left = `${Math.max(4, Math.min(event.clientX + 14, innerWidth - box.offsetWidth - 20))}px`;
    const below = event.clientY + 18;
    box.style.top = `${below + box.offsetHeight < innerHeight ? below : event.clientY - box.offsetHeight - 12}px`;
    onPoint();
  },
});

// Dims every element of `selector` but those whose key is among `keys`. Without keys, none is dimmed.
export function spotlight(selector, keys) {
  const lit = keys && new Set(keys);
  for (const element of document.querySelectorAll(selector)) {
    element.classList.toggle('dimmed', Boolean(lit) && !lit.has(element.dataset.key));
  }
}

export const sum = numbers => numbers.reduce((a, b) => a + b, 0);
export const largest = numbers => numbers.reduce((a, b) => Math.max(a, b), 0);
export const number = value => value.toLocaleString('en-US');
export const count = (value, thing) => `${number(value)} ${thing}${value === 1 ? '' : 's'}`;
export const percent = share => (share > 0 && share < 0.005 ? '<1%' : `${Math.round(100 * (share || 0))}%`);
export const rounded = value => number(Number(value.toPrecision(value < 1000 ? 3 : 4)));
export const millis = ms => (ms >= 1000 ? `${rounded(ms / 1000)} s` : `${rounded(ms)} ms`);

export function size(bytes) {
  const power = Math.min(6, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${rounded(bytes / 1024 ** power)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB', 'EiB'][power]}`;
}

export function duration(seconds, round = Math.round) {
  const units = [[86400, 'day'], [3600, 'hour'], [60, 'minute']];
  const [length, unit] = units.find(([length]) => seconds >= 2 * length) ?? [1, 'second'];
  return count(round(seconds / length), unit);
}

// In the viewer's time zone. A lock may outlast the last date that a browser knows.
export const moment = ms => new Date(Math.min(ms, Date.UTC(9999, 11, 30)))
  .toLocaleString('en-GB', { dateStyle: 'medium', timeStyle: 'short' });
export const ago = (ms, now) => (now - ms < 120_000 ? 'just now' : `${duration((now - ms) / 1000)} ago`);

// The fullness at which alerts on space begin. A disk keeps up to an eighth of its capacity in reserve.
export const NEARLY_FULL = 0.8;
export const fullness = node => (node.capacity_bytes ? node.used_bytes / node.capacity_bytes : 0);
