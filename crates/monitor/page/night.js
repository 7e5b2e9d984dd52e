// The first view: how last night went, the jobs that need attention, the tenants, and how long the space will last.

import {
  NEARLY_FULL, ago, bar, byId, count, duration, fact, html, moment, number, percent, pill, show, size, sum, withCode,
} from './parts.js';
import { advice, headline, isFull, isStuck } from './summary.js';

const GROUPS = { done: 'good', running: 'data', failed: 'bad', overdue: 'bad', flagged: 'warn' };
const FLAGS = {
  all_new: ['All new', 'Almost none of it was stored before. Has the source been encrypted?'],
  far_smaller: ['Far smaller', 'Less than half the size of the backup before it.'],
  piling_up: ['Piling up', 'Its last backups are unproved, as those from a pipe are, so retention deletes nothing for them.'],
};
// A disk keeps up to an eighth of its capacity in reserve.
const USABLE = 7 / 8;

// Returns what the tab's title is to say, if anything is wrong.
export function showVerdict({ value: night, reason }, status) {
  const counts = night?.counts ?? {};
  const wrong = ['overdue', 'failed', 'flagged'].filter(group => counts[group]);
  const trouble = wrong.map(group => `${number(counts[group])} ${group}`).join(', ');
  // A client's token is shown only its own domain's jobs.
  const within = night?.domain ? ` in the domain ${night.domain}` : '';
  const isUnknown = reason || (night.lacks_jobs && !trouble);
  const [tone, words] = status.health === 'unavailable' ? ['bad', `Some backups cannot be read${status.cannot_tell ? ' from here' : ''}`]
    : isFull(status) ? ['bad', 'The grid is full, and refuses backups']
      : isStuck(status) ? ['bad', status.obstacle === 'nodes' ? 'Too few nodes are up, so backups fail' : 'Some or all backups fail']
        : isUnknown ? ['warn', 'Last night is not known']
          : trouble ? [GROUPS[wrong[0]], trouble + within]
            : night.expected ? ['good', `No backup is overdue${within}`] : ['idle', `No backups are expected yet${within}`];
  const more = reason ? `The jobs cannot be listed: ${reason.message}.`
    : night.lacks_jobs ? 'Jobs that an abandoned supernode had may be missing here; see `gridvault overdue`.'
    : night.expected ? `${count(night.expected, 'job')} on a schedule. Others are counted for 24 hours.`
      : 'Nobody can be overdue until a token has `--expect-every`. Jobs are counted for 24 hours.';
  byId('verdict').className = `headline ${tone}`;
  show('verdict', html('strong', {}, words), html('p', { class: 'faint' }, withCode(more),
    within && ' Other domains are not counted: a watch token or an administrator’s counts them all.'));
  for (const button of byId('groups').children) {
    button.className = `card ${counts[button.value] ? GROUPS[button.value] : 'idle'}`;
    button.querySelector('b').textContent = night ? number(counts[button.value]) : '–';
  }
  return isUnknown ? words : trouble && trouble + within;
}

export function badges({ overdue, state, flag, is_gone: isGone }) {
  const latest = { failed: 'Failed', running: 'Running', done: !overdue && !flag && !isGone && 'Done', idle: !overdue && 'Idle' }[state];
  return [
    overdue && pill('bad', 'Overdue'), latest && pill(GROUPS[state] ?? 'idle', latest), flag && pill('warn', FLAGS[flag][0]),
    isGone && pill('warn', 'No version left'),
  ];
}

export function remarks({ run, flag, overdue, is_gone: isGone, every_seconds: every, other_site_ms: known }, now) {
  return [
    run && (run.failure === null ? `Began ${ago(run.began_ms, now)}.` : `${moment(run.heard_ms)}: ${run.failure}`),
    flag && FLAGS[flag][1],
    isGone && 'All that this token has stored under the key has been deleted.',
    overdue && `Expected every ${duration(every)}.`,
    (overdue || Boolean(run?.failure)) && typeof known === 'number'
      && `It may have backed up at its other site${known ? ` since ${moment(known)}` : ''}.`,
  ].filter(Boolean).map(remark => html('p', {}, remark));
}

function jobRow(job, now, open) {
  const { token, domain, key, last } = job;
  const id = JSON.stringify([job.serial, job.domain_number, key]);
  return html('tr', {},
    html('td', { class: 'who' },
      html('button', { class: 'link', 'data-id': id, 'aria-haspopup': 'dialog', onclick: () => open(job) }, token),
      html('p', { class: 'faint' }, domain)),
    html('td', { class: 'key' }, key ?? html('span', { class: 'faint' }, 'no job')),
    html('td', { class: 'state' }, badges(job)),
    html('td', { class: 'when', title: last && moment(last.time_ms) },
      last ? [ago(last.time_ms, now), html('p', { class: 'faint' }, size(last.bytes))] : 'none'),
    html('td', { class: 'remarks faint' }, remarks(job, now)));
}

export function showJobs({ value: night }, { group, find }, open) {
  for (const button of byId('groups').children) button.setAttribute('aria-pressed', button.value === group);
  const { jobs = [], matching = 0, skip = 0 } = night?.list ?? {};
  const none = !night ? 'Not known.'
    : !night.list ? 'Sign in with an administrator’s token to see clients and their keys.'
      : find.trim() ? 'No client, tenant or key matches.' : group ? `No job is ${group}.` : 'No job needs attention.';
  const titles = ['Client', 'Key', 'State', 'Last backup', 'Details'].map(title => html('th', { scope: 'col' }, title));
  const fresh = !jobs.length ? html('p', { class: 'empty' }, none)
    : html('table', { class: 'list' }, html('thead', {}, html('tr', {}, titles)),
      html('tbody', {}, jobs.map(job => jobRow(job, night.time_ms, open))));
  // A poll must take away neither the keyboard's place nor a selection.
  if (!fresh.isEqualNode(byId('jobs').firstChild)) {
    const focused = document.activeElement.dataset.id;
    show('jobs', fresh);
    [...fresh.querySelectorAll('button')].find(button => button.dataset.id === focused)?.focus({ preventScroll: true });
  }
  const range = matching ? `${number(skip + 1)}–${number(skip + jobs.length)} of ${number(matching)}` : '';
  if (byId('range').textContent !== range) show('range', range);
  show('jobs-title', group || (find.trim() ? 'Found' : 'Needs attention'));
  byId('find').hidden = Boolean(night && !night.list);
  byId('pages').hidden = jobs.length === matching;
  byId('earlier').setAttribute('aria-disabled', !skip);
  byId('later').setAttribute('aria-disabled', skip + jobs.length >= matching);
}

export function showTenants({ value: tenants, reason }, showMore) {
  if (reason) return show('tenants', html('p', { class: 'empty' }, `Not known: ${reason.message}.`));
  const row = ({ name, usage, quota_bytes: quota }) => {
    const share = quota && (usage.stored_bytes + usage.index_bytes) / quota;
    const tone = quota === 0 || share >= 1 ? 'bad' : share >= NEARLY_FULL ? 'warn' : 'data';
    const limit = quota === null ? 'no quota' : `${percent(quota ? share : 1)} of ${size(quota)}`;
    return html('li', {},
      html('div', { class: 'fact' }, html('b', {}, name), html('b', {}, size(usage.stored_bytes))),
      quota !== null && bar(quota ? share : 1, tone),
      fact(`${size(usage.logical_bytes)} in ${count(usage.versions, 'version')}`, html('span', { class: `quota ${tone}` }, limit)));
  };
  const more = html('button', { id: 'more-tenants', class: 'link', onclick: showMore }, `${number(tenants.rest)} more`);
  const hadFocus = document.activeElement.id === more.id;
  show('tenants', tenants.largest.length ? html('ul', {}, tenants.largest.map(row)) : html('p', { class: 'empty' }, 'No tenant matches.'),
    tenants.rest ? fact(more, size(tenants.rest_bytes)) : []);
  if (hadFocus) more.focus({ preventScroll: true });
}

export function showRoom(status, { value: growth }) {
  const up = status.nodes.filter(node => node.up);
  const [used, capacity] = [sum(up.map(node => node.used_bytes)), status.usable_bytes];
  // Parity adds a third or a half. In a nearly empty grid the ratio is mostly that of its logs.
  const daily = growth && growth.bytes_a_day * Math.min(1.6, Math.max(4 / 3, used / status.compressed_bytes || 0));
  const days = Math.floor(Math.max(0, USABLE * capacity - used) / daily);
  const [value, words] = isFull(status) || used >= USABLE * capacity ? ['Full', 'or very nearly']
    : !growth ? ['–', 'growth is not measured yet']
      : daily <= 0 ? ['Not growing', '']
        : days > 3650 ? ['Over 10 years', 'until full'] : [days ? count(days, 'day') : 'Under a day', 'until full'];
  const isSoon = isFull(status) || used >= NEARLY_FULL * capacity || (daily > 0 && days < 30);
  show('room', html('h2', {}, 'Space'),
    html('p', { class: 'figure' }, html('b', { class: isSoon && 'warn' }, value), ' ', words),
    bar(used / capacity, isSoon ? 'warn' : 'data'),
    fact('Used', `${size(used)} of ${size(capacity)}`),
    growth && fact(`Pace of the last ${duration(growth.seconds)}`, `${daily < 0 ? '−' : '+'}${size(Math.abs(daily))} a day`));

  const [tone, word, meaning] = headline(status);
  show('fitness', html('h2', {}, 'Grid'),
    html('p', { class: 'figure' }, html('b', { class: tone }, word), ` ${number(up.length)} of ${count(status.nodes.length, 'node')} up`),
    !status.writable && html('p', { class: 'bad' }, 'Some writes must wait.'),
    html('p', { class: 'faint' }, withCode(advice(status).slice(0, 2).join(' ') || meaning), ' ', html('a', { href: '?grid' }, 'See the grid')));
}
