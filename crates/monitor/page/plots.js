// Plots of recent throughput, latency and repair. Each point covers the time since the point before it.

import { html, largest, legend, millis, show, size, svg, tip } from './parts.js';

const [HEIGHT, LEFT, TOP, BOTTOM] = [132, 62, 8, 18];
const rate = bytes => `${size(bytes)}/s`;

// Series are drawn in this order, so an area must not hide a series that is listed before it.
const PLOTS = [
  {
    title: 'Ingest and restores', format: rate, step: 1024, least: 2 ** 20,
    series: [
      ['Backed up', 'area pale', point => point.written + point.duplicate],
      ['Of that, new', 'area data', point => point.written],
      ['Restored', 'curve good', point => point.read],
    ],
  },
  {
    title: 'Latency of a call', format: millis, step: 1000, least: 10,
    series: [
      ['Write, 99%', 'curve pale', point => point.write_p99_ms],
      ['Write, median', 'curve data', point => point.write_median_ms],
      ['Read, 99%', 'curve good', point => point.read_p99_ms],
    ],
  },
  {
    title: 'Being rebuilt or moved', format: size, step: 1024, least: 2 ** 20,
    series: [['Fragments, without planned moves', 'area work', point => point.pending_bytes]],
  },
];

export function showPlots(trend) {
  if (!trend) return show('plots', html('p', { class: 'faint' }, 'History is kept by the active coordinator, and none answers.'));
  const frames = PLOTS.map(({ title, series }) =>
    html('div', {}, html('h3', {}, title), legend(series.map(([name, kind]) => [kind.split(' ')[1], name]))));
  show('plots', frames);
  frames.forEach((frame, at) => frame.append(draw(PLOTS[at], trend, frame.clientWidth)));
}

// The lowest round value that is no less than `value`, in units that grow by `step`.
function ceiling(value, step) {
  const unit = step ** Math.floor(Math.log(value) / Math.log(step) + 1e-9);
  const rounds = [1, 10, 100].flatMap(tens => [1, 2, 3, 4, 6, 8].map(digit => digit * tens));
  return unit * (rounds.find(round => round * unit >= value) ?? step);
}

function draw({ series, format, step, least }, trend, width) {
  const points = trend.points.filter(point => point.age < trend.seconds);
  // A short history is stretched over the whole plot.
  const seconds = Math.min(trend.seconds, largest([120, ...points.map(point => point.age + point.seconds)]));
  const top = ceiling(largest([least, ...series.flatMap(([, , read]) => points.map(point => read(point) ?? 0))]), step);
  const x = age => Math.max(LEFT, width - (width - LEFT) * age / seconds);
  const y = value => TOP + (HEIGHT - TOP - BOTTOM) * (1 - value / top);
  const time = age => new Date(Date.now() - 1000 * age);

  const rules = [0, top / 2, top].flatMap(value => [
    svg('path', { class: 'rule', d: `M${LEFT} ${y(value)}H${width}` }),
    svg('text', { x: LEFT - 6, y: y(value) + 4, 'text-anchor': 'end' }, value ? format(value) : '0'),
  ]);
  const clock = { weekday: seconds > 86400 ? 'short' : undefined, hour: '2-digit', minute: '2-digit', hourCycle: 'h23' };
  const times = [[seconds, 'start'], [seconds / 2, 'middle'], [0, 'end']].map(([age, anchor]) =>
    svg('text', { x: x(age), y: HEIGHT - 3, 'text-anchor': anchor }, age ? time(age).toLocaleString([], clock) : 'now'));

  const area = read => points.map(point => `L${x(point.age + point.seconds)} ${y(read(point))}H${x(point.age)}`).join('');
  // A curve breaks off where there were no calls for long.
  const follows = (before, point) => before && before.age - point.age < seconds / 12;
  const curve = read => points.filter(point => read(point) !== null).map((point, at, known) =>
    `${follows(known[at - 1], point) ? 'L' : 'M'}${x(point.age)} ${y(read(point))}h0`).join('');
  const shapes = points.length ? series.map(([, kind, read]) => svg('path', {
    class: kind,
    d: kind.startsWith('area') ? `M${x(points[0].age + points[0].seconds)} ${y(0)}${area(read)}V${y(0)}Z` : curve(read),
  })) : [];

  const columns = points.map(point => svg('rect', {
    class: 'column', x: x(point.age + point.seconds), y: TOP,
    width: x(point.age) - x(point.age + point.seconds), height: y(0) - TOP,
    ...tip(() => time(point.age).toLocaleString(),
      () => series.map(([name, , read]) => [name, read(point) === null ? 'no calls' : format(read(point))])),
  }));
  return svg('svg', { width, height: HEIGHT, role: 'img' }, rules, times, shapes, columns);
}
