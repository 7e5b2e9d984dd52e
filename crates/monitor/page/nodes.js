// The nodes section. A small grid shows a tile for each node; a large grid shows dots, and a table of the most urgent.

import {
  NEARLY_FULL, bar, byId, count, fact, fullness, html, legend, number, percent, show, size, spotlight, tip,
} from './parts.js';

const MAX_TILES = 48;
const MAX_ROWS = 8;
const MAX_ROWS_FOUND = 100;
// A larger rack gets the whole width of the page.
const MAX_DOTS_IN_A_COLUMN = 100;

// Node states, the most urgent first. A node is in the first state whose test it passes.
const STATES = [
  ['down', 'bad', node => !node.up && !node.drained],
  ['disk failed', 'warn', node => node.failed_disks > 0 || node.failed_folders.length > 0],
  ['nearly full', 'warn', node => fullness(node) >= NEARLY_FULL],
  ['drained', 'idle', node => node.drained],
  ['draining', 'work', node => node.draining],
  ['up', 'data', () => true],
];
const urgency = node => STATES.findIndex(([, , holds]) => holds(node));
const state = node => STATES[urgency(node)][0];
const tone = node => STATES[urgency(node)][1];

const inOrder = new Intl.Collator('en', { numeric: true }).compare;
const space = node => (node.up ? `${size(node.used_bytes)} of ${size(node.capacity_bytes)}` : size(node.capacity_bytes));
const disks = node => node.disks + (node.failed_disks ? `, ${node.failed_disks} failed` : '') +
  node.failed_folders.map(it => ` (${it.folder})`).join('');

export function showNodes({ nodes: all, supernodes, coordinator }) {
  const sought = byId('search').value.trim().toLowerCase();
  const matches = node => [node.name, node.host, node.rack, state(node)].some(text => text.toLowerCase().includes(sought));
  const nodes = all.filter(matches).sort((a, b) => inOrder(a.name, b.name));

  const prefixes = node => supernodes.filter(one => one.peers.includes(node.name)).map(one => `${one.prefix}*`);
  const pointable = node => ({
    'data-key': node.name,
    ...tip(() => node.name, () => [
      ['State', state(node)], ['Space', space(node)], ['Disks', disks(node)], ['Host', node.host], ['Rack', node.rack],
      ['Slots', `${node.slots}, leading ${supernodes.filter(one => one.leader === node.name).length}`],
    ], () => spotlight('#tree [data-key]', prefixes(node))),
  });

  const up = all.filter(node => node.up).length;
  show('nodes-note', `${number(up)} of ${number(all.length)} up. Coordinator: ${coordinator ?? 'none'}.`);
  if (!nodes.length) show('nodes', html('p', { class: 'faint' }, 'No node matches.'));
  else if (all.length <= MAX_TILES) show('nodes', tiles(nodes, pointable));
  else show('nodes', racks(nodes, pointable), table(nodes, pointable, sought ? MAX_ROWS_FOUND : MAX_ROWS));
}

function tiles(nodes, pointable) {
  const tile = node => html('div', { class: `tile ${tone(node)}`, ...pointable(node) },
    html('h3', {}, node.name),
    bar(fullness(node), tone(node)),
    fact(state(node) === 'up' ? count(node.slots, 'slot') : state(node), node.up ? size(node.used_bytes) : ''));
  return html('div', { class: 'tiles' }, nodes.map(tile));
}

function racks(nodes, pointable) {
  const members = new Map();
  for (const node of nodes) members.set(node.rack, [...members.get(node.rack) ?? [], node]);
  const dot = node => html('i', { class: tone(node), style: `--full: ${fullness(node)}`, ...pointable(node) });
  const rack = name => html('div', { class: members.get(name).length > MAX_DOTS_IN_A_COLUMN && 'wide' },
    html('p', { class: 'faint' }, name), html('div', { class: 'dots' }, members.get(name).map(dot)));
  return [
    html('div', { class: 'racks' }, [...members.keys()].sort(inOrder).map(rack)),
    legend([['data', 'Up (stronger colour is fuller)'], ['work', 'Draining'], ['warn', 'Disk failed, or nearly full'], ['bad', 'Down']]),
  ];
}

function table(nodes, pointable, most) {
  const first = [...nodes].sort((a, b) => urgency(a) - urgency(b) || fullness(b) - fullness(a)).slice(0, most);
  const cells = node => [
    node.name, state(node), node.up ? percent(fullness(node)) : '–', bar(fullness(node), tone(node)), space(node),
    disks(node), node.slots, node.host, node.rack,
  ];
  const rest = `Those that need attention come first, then the fullest. Search finds the other ${number(nodes.length - most)}.`;
  return [
    html('div', { class: 'scroll' }, html('table', {},
      html('tr', {}, ['Node', 'State', 'Used', '', 'Space', 'Disks', 'Slots', 'Host', 'Rack'].map(name => html('th', {}, name))),
      first.map(node => html('tr', { class: tone(node), ...pointable(node) }, cells(node).map(cell => html('td', {}, cell)))))),
    nodes.length > most && html('p', { class: 'faint' }, rest),
  ];
}
