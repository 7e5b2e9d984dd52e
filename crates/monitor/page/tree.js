// The prefix tree. Left to right is the address space; each fork is a split, and each leaf a supernode.

import { byId, count, html, largest, legend, number, show, size, spotlight, svg, tip } from './parts.js';

const [BRANCHES_HEIGHT, LEAVES_HEIGHT] = [92, 40];
// A fork whose subtree is narrower than this is left to be found by zooming.
const NARROWEST_FORK = 9;
const STATES = [['data', 'Settled'], ['work', 'Splitting or moving'], ['warn', 'Degraded'], ['bad', 'Unavailable']];

let root = '';

function tone(supernode) {
  if (supernode.health !== 'healthy') return supernode.health === 'degraded' ? 'warn' : 'bad';
  return supernode.splitting || supernode.moving_slots ? 'work' : 'data';
}

const describe = supernode => [
  ['State', [supernode.health, !supernode.writable && 'no writes', supernode.splitting && 'splitting'].filter(Boolean).join(', ')],
  ['Fragments', `${supernode.fragments_unknown ? '?' : supernode.fragments} of 12, ${count(supernode.moving_slots, 'slot')} to fill`],
  ['Holds', `${size(supernode.compressed_bytes)} in ${count(supernode.blocks, 'block')}`],
  ['Leader', `${supernode.leader}, term ${supernode.term}`],
  ['Peers', supernode.peers.join(', ')],
];

export function showTree(status) {
  const zoom = prefix => () => { root = prefix; showTree(status); };
  const leaves = status.supernodes.filter(supernode => supernode.prefix.startsWith(root));
  const width = byId('tree').clientWidth;
  const depths = leaves.map(leaf => leaf.prefix.length);
  const [deepest, heaviest] = [largest(depths), largest(leaves.map(leaf => leaf.compressed_bytes))];
  const span = prefix => width / 2 ** (prefix.length - root.length);
  const left = prefix => span(prefix) * parseInt(`0${prefix.slice(root.length)}`, 2);
  const middle = prefix => left(prefix) + span(prefix) / 2;
  const levels = Math.min(deepest - root.length, Math.floor(Math.log2(width / NARROWEST_FORK)) + 1);
  const y = prefix => 6 + (BRANCHES_HEIGHT - 6) * (prefix.length - root.length) / Math.max(levels, 1);

  const [branches, forks] = [[], []];
  (function grow(prefix, under) {
    if (under.length < 2 || span(prefix) < NARROWEST_FORK) return;
    for (const child of [`${prefix}0`, `${prefix}1`]) {
      const its = under.filter(leaf => leaf.prefix.startsWith(child));
      const [to, bend] = [its.length === 1 ? BRANCHES_HEIGHT : y(child), (y(prefix) + y(child)) / 2];
      branches.push(svg('path', {
        class: its.length === 1 && its[0].splitting ? 'branch work' : 'branch',
        d: `M${middle(prefix)} ${y(prefix)}C${middle(prefix)} ${bend} ${middle(child)} ${bend} ${middle(child)} ${y(child)}V${to}`,
      }));
      grow(child, its);
    }
    if (span(prefix) < 4 * NARROWEST_FORK) return;
    forks.push(svg('circle', {
      class: 'fork', cx: middle(prefix), cy: y(prefix), r: 3.5, onclick: zoom(prefix),
      ...tip(() => `Prefix ${prefix}*`, () => [['Has split into', count(under.length, 'supernode')]]),
    }));
  })(root, leaves);

  // The worst are drawn last, and wide enough to be seen among thousands.
  const rank = leaf => STATES.findIndex(([state]) => state === tone(leaf));
  const cells = [...leaves].sort((a, b) => rank(a) - rank(b)).map(leaf => {
    const room = span(leaf.prefix);
    const wide = room > 5 ? room - 2 : Math.max(room + 0.3, rank(leaf) ? 2 : 0);
    return svg('rect', {
      class: `leaf ${tone(leaf)}`, 'data-key': `${leaf.prefix}*`, rx: room > 12 ? 3 : 0,
      x: middle(leaf.prefix) - wide / 2, width: wide,
      y: BRANCHES_HEIGHT, height: 8 + (LEAVES_HEIGHT - 8) * (heaviest ? leaf.compressed_bytes / heaviest : 0),
      onclick: zoom(room < 40 ? leaf.prefix.slice(0, Math.max(root.length + 1, leaf.prefix.length - 4)) : root),
      ...tip(() => `Supernode ${leaf.prefix}*`, () => describe(leaf), () => spotlight('#nodes [data-key]', leaf.peers)),
    });
  });
  const labels = leaves.filter(leaf => span(leaf.prefix) > 7 * leaf.prefix.length + 6).map(({ prefix }) =>
    svg('text', { x: middle(prefix), y: BRANCHES_HEIGHT + LEAVES_HEIGHT + 14, 'text-anchor': 'middle' }, prefix));
  const weights = leaves.filter(leaf => span(leaf.prefix) > 60 && leaf.compressed_bytes > heaviest / 3).map(leaf =>
    svg('text', { class: 'weight', x: middle(leaf.prefix), y: BRANCHES_HEIGHT + 14, 'text-anchor': 'middle' },
      size(leaf.compressed_bytes)));

  const height = BRANCHES_HEIGHT + LEAVES_HEIGHT + (labels.length ? 18 : 0);
  const tally = ([state, name]) => [state, `${name}: ${number(leaves.filter(leaf => tone(leaf) === state).length)}`];
  show('tree', svg('svg', { width, height, role: 'img' }, branches, cells, forks, labels, weights), legend(STATES.map(tally)));
  show('tree-note', `${count(leaves.length, 'supernode')}. Each fork is a split; click one to zoom. A bar's length is its data.`);
  show('crumbs', root && [
    html('button', { onclick: zoom('') }, 'Whole tree'),
    html('button', { onclick: zoom(root.slice(0, -1)) }, `Up from ${root}*`),
  ]);
}
