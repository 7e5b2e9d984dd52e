// The summary at the top of the page: health, capacity, savings, repair and garbage collection.

import {
  NEARLY_FULL, bar, byId, count, duration, fact, fullness, html, largest, number, percent, rounded, show, size, sum,
  withCode,
} from './parts.js';

const [SLOTS, NEEDED] = [12, 9];

const HEADLINES = {
  healthy: ['good', 'Healthy', 'Every block has all 12 of its fragments.'],
  degraded: ['warn', 'Degraded', 'Every backup can be read, but some blocks lack fragments.'],
  unavailable: ['bad', 'Unavailable', 'Some data cannot be read.'],
};

const OBSTACLES = {
  fragments: 'some data has too few fragments within reach',
  nodes: `fewer than ${SLOTS} nodes are up and can take data. Start or add some`,
  network: 'nodes that are up do not reach each other',
  room: 'the disks lack free space. Add nodes, or remove old backups and run `gridvault gc`',
  coordinator: 'no coordinator is active',
};

const heading = text => html('h2', {}, text);
const figure = (value, words, tone) => html('p', { class: 'figure' }, html('b', { class: tone }, value), ' ', words);

export function showSummary(status) {
  showHealth(status);
  showCapacity(status);
  showSavings(status);
  showRepair(status);
  showCollection(status);
}

const NO_FAILOVER = 'Every block has all its fragments, but there would be no failover or repair.';
const FULL = ['bad', 'Full', 'Disks lack free space, so backups are refused.'];
const STUCK = ['bad', 'Backups fail', 'Some or all new backups fail, and the grid cannot mend that by itself.'];
const UNCHECKED = ['warn', 'Degraded', 'It is not known whether every backup can be read.'];

export const isFull = ({ writable, nodes }) => !writable && nodes.some(node => node.full_disks && node.slots);
// Writes also wait for some seconds in each failover, which needs nobody.
export const isStuck = ({ writable, obstacle }) => !writable && Boolean(obstacle);

// What needs doing, the most urgent first. Commands stand between backticks.
export function advice(status) {
  const some = nodes => nodes.slice(0, 3).map(node => node.name).join(', ') + (nodes.length > 3 ? ', …' : '');
  const down = status.nodes.filter(node => !node.up && !node.drained);
  const failing = status.nodes.filter(node => node.failed_disks || node.failed_folders.length);
  const folders = ({ name, failed_folders }) => ({ name: [name, ...failed_folders.map(it => it.folder)].join(' ') });
  const full = status.nodes.filter(node => node.full_disks || fullness(node) >= NEARLY_FULL);
  const drained = status.nodes.filter(node => node.drained);
  const forDisks = status.health === 'unavailable' || status.lost_blocks
    ? 'It may hold the last copies: mount it again, or copy its folder to a drive that works. Wipe nothing.'
    : 'Replace it.';
  const isFourDown = status.obstacle === 'fragments' && down.length && !status.lost_blocks &&
    Math.min(...status.supernodes.map(it => it.fragments)) === 8;
  const startThem = down.length &&
    `${count(down.length, 'node')} down (${some(down)}). Start ${down.length > 1 ? 'them' : 'it'} again.`;
  return [
    status.ungoverned?.advice,
    startThem,
    !status.coordinator && !status.ungoverned &&
      'No coordinator is active, so failover and garbage collection wait. Start one.',
    status.lost_blocks && `${count(status.lost_blocks, 'block')} out of reach. ` +
      `${down.length ? 'If that stays so, ' : ''}\`gridvault verify\` names the backups.`,
    status.lost_blocks && status.collection.orphans_kept_until_ms &&
      'If it names none, they are leftovers of lost or deleted backups, which `gridvault gc --free-orphans` frees.',
    status.weak_blocks && `${count(status.weak_blocks, 'block')} with too few fragments, which can still be read or no backup needs.` +
      (status.collection.orphans_kept_until_ms ? ' `gridvault gc --free-orphans` frees the latter.' : ''),
    status.doubtful_blocks && `${count(status.doubtful_blocks, 'block')} cannot be checked. Look at the network.`,
    status.margin_unknown && status.unconfirmed_blocks &&
      'A write that was interrupted may have been acknowledged, and cannot be read. `gridvault gc` finds out.',
    status.unreported_supernodes &&
      `No figures from ${count(status.unreported_supernodes, 'supernode')}, so the totals here are too low.`,
    status.nodes.length < SLOTS && `Writes need ${SLOTS} nodes, and fewer are left. Add new ones.`,
    status.collection.audit_failed && 'An audit disagreed with the reference counts, so nothing is deleted. Keep the logs.',
    isFourDown
      ? 'Data that is coded 9+3, as it is by default, is lost unless one of them returns. Only 8+4 data can do without them.'
      : status.obstacle && `Repair cannot finish: ${OBSTACLES[status.obstacle]}.`,
    failing.length && `${count(failing.length, 'node')} with a missing or failed disk (${some(failing.map(folders))}). ${forDisks}`,
    full.length && `${count(full.length, 'node')} full, or nearly. Add nodes, or remove old backups and run \`gridvault gc\`.`,
    drained.length && `Drained, and ready to be switched off: ${some(drained)}.`,
  ].filter(Boolean);
}

export function headline(status) {
  const isUnchecked = status.health === 'degraded' && (status.unreported_supernodes || status.doubtful_blocks);
  if (status.cannot_tell) return ['bad', 'Unknown', 'Most nodes are down, or this machine is cut off from them.'];
  if (status.health !== 'unavailable' && isFull(status)) return FULL;
  if (status.health !== 'unavailable' && isStuck(status)) return STUCK;
  if (status.health === 'healthy' && !status.coordinator) {
    return ['warn', status.ungoverned ? 'Not governed' : 'No coordinator', NO_FAILOVER];
  }
  return isUnchecked ? UNCHECKED : HEADLINES[status.health];
}

function showHealth(status) {
  const [tone, word, meaning] = headline(status);
  const margin = (left, thing, tone) =>
    html('span', {}, html('b', { class: tone }, left), left === 1 ? thing : `${thing}s`);
  const or = () => html('span', { class: 'faint' }, 'or');
  const margins = ({ nodes, hosts, racks }, tones) => html('div', { class: 'margins' },
    margin(nodes, 'node', tones[nodes]), or(), margin(hosts, 'host'), or(), margin(racks, 'rack'));
  const verdict = status.health === 'unavailable' && !status.cannot_tell ? 'Nothing'
    : (status.cannot_tell || status.margin_unknown) && 'Not known';
  const isUncounted = status.supernodes.some(supernode => supernode.fragments_unknown);
  const fewest = isUncounted ? 0 : SLOTS - largest(status.supernodes.map(supernode => SLOTS - supernode.fragments));
  const cell = (_, at) => html('i', { class: at < fewest && (fewest < NEEDED ? 'bad' : at < NEEDED ? 'data' : 'good') });
  document.title = `${word} · Gridvault`;
  byId('health').className = `card ${tone}`;
  show('health',
    html('div', { class: 'headline' },
      html('strong', {}, word),
      html('p', {}, meaning, ' ', status.writable ? 'Writes are taken.' : html('b', { class: 'bad' }, 'Some writes must wait.')),
      html('ul', {}, advice(status).map(line => html('li', {}, withCode(line))))),
    html('div', {},
      heading(verdict ? 'Can still lose' : 'Can still lose at least'),
      verdict ? html('div', { class: 'margins' }, html('b', { class: tone === 'bad' ? tone : 'warn' }, verdict)) : [
        margins(status.margin, ['bad', 'warn', 'warn']),
        html('p', { class: 'faint' }, 'at once, and still read every backup'),
        status.writable && margins(status.write_margin, ['warn']),
        status.writable && html('p', { class: 'faint' }, 'and still take new backups'),
      ]),
    html('div', {},
      heading('Weakest block'),
      html('div', { class: 'fragments' }, Array.from({ length: SLOTS }, cell)),
      html('p', { class: 'faint' }, isUncounted ? 'Not known' : `${fewest} of ${SLOTS} fragments; any ${NEEDED} will do`)));
}

function showCapacity(status) {
  const up = status.nodes.filter(node => node.up);
  const [used, capacity] = [sum(up.map(node => node.used_bytes)), status.usable_bytes];
  const fullest = largest(up.map(fullness));
  show('capacity', heading('Capacity'),
    figure(percent(used / capacity), `of ${size(capacity)} used`),
    bar(used / capacity, fullest >= NEARLY_FULL ? 'warn' : 'data'),
    fact('Free', size(Math.max(0, capacity - used))),
    fact('Fullest node', percent(fullest)),
    fact('Blocks', number(status.blocks)));
}

function showSavings({ logical_bytes: logical, compressed_bytes: compressed, stored_bytes: stored, ...status }) {
  const none = status.unreported_supernodes ? 'not known' : 'no backups yet';
  const step = (name, bytes, tone) => [fact(name, size(bytes)), bar(bytes / Math.max(logical, compressed, stored), tone)];
  show('savings', heading('Savings'),
    logical && compressed ? figure(`${rounded(logical / compressed)}×`, 'smaller before erasure coding') : figure('–', none),
    step('Backups', logical, 'pale'), step('Deduplicated, compressed', compressed, 'data'), step('On disk, erasure-coded', stored, 'data'));
}

function showRepair(status) {
  const { supernodes, planned } = status;
  const atRest = supernodes.filter(one => one.health === 'healthy' && !one.moving_slots && !one.splitting).length;
  const left = status.pending_bytes + planned.bytes;
  const [moving, splitting] = [sum(supernodes.map(one => one.moving_slots)), supernodes.filter(one => one.splitting)];
  const both = (begun, planned) => number(begun) + (planned ? `, ${number(planned)} planned` : '');
  const time = status.seconds_left ? `, for at least ${duration(status.seconds_left, Math.floor)}` : '';
  show('repair', heading('Repair and growth'),
    status.obstacle ? figure('Blocked', left ? `with ${size(left)} left` : '', 'bad')
      : left ? figure(size(left), `left${time}`) : figure(status.settled ? 'Settled' : 'Under way', ''),
    bar(atRest / supernodes.length, status.settled ? 'good' : 'work'),
    status.repair_wait_seconds ? fact('Waits for nodes to return', duration(status.repair_wait_seconds)) : [],
    fact('Settled supernodes', `${number(atRest)} of ${number(supernodes.length)}`),
    fact('Slots to move or rebuild', both(moving, planned.moves)),
    planned.bytes ? fact('Of that, not yet begun', size(planned.bytes)) : [],
    fact('Splits', both(splitting.length, planned.splits)),
    fact('Rate limit per node', `${size(status.budget_bytes_per_second)}/s`));
}

function showCollection({ collection, epoch, supernodes }) {
  const share = collection.round_results / supernodes.length;
  const audit = collection.audited ? `passed in round ${collection.audited}` : 'none yet';
  show('collection', heading('Garbage collection'),
    figure(size(collection.condemned_bytes + collection.garbage_bytes), 'to be freed'),
    bar(share, share === 1 ? 'good' : 'work'),
    fact(`Round ${number(epoch)} done on`, `${number(collection.round_results)} of ${count(supernodes.length, 'supernode')}`),
    fact('Unreferenced, in grace period', size(collection.condemned_bytes)),
    fact('Awaiting compaction', size(collection.garbage_bytes)),
    fact('Reference count audit', collection.audit_failed ? html('b', { class: 'bad' }, 'failed') : audit));
}
