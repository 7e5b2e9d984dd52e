#!/usr/bin/env python3
"""experiment.py PROGRAM 'WORKLOADS SWITCH=1 ...' ...: each variant on a fresh grid. Prints MB/s and the grid's CPU s/GB."""
import json, os, shutil, subprocess, sys, tempfile
WORKLOADS = {
    "n": "night --size 4GiB --nights 6 --keep 9",
    "e": "night --clients 8 --size 4GiB --nights 6 --keep 9",
    "o": "night --clients 1 --size 1GiB --nights 5 --keep 9",
    "s": "small --clients 64 --duration 2s",
}
for variant in sys.argv[2:]:
    workloads, *switches = variant.split()
    env = dict(os.environ, **dict(it.split("=") for it in switches))
    program, line = env.get("P", sys.argv[1]), []
    for workload in workloads:
        grid = tempfile.mkdtemp() + "/grid"
        run = lambda *args, env=env: subprocess.run([program, *args], env=env, capture_output=True, text=True, timeout=200).stdout
        run("local", "up", "--dir", grid)
        try:
            report = json.loads(run("--config", grid + "/client.toml", "bench", *WORKLOADS[workload].split(), "--sample", "1", "--seed", "7", "--json", env=None))
            assert report["passed"]
            for phase in report["phases"]:
                cpu = phase["grid"]
                if phase["name"] == "night-0":
                    line.append(f'{workload}:{phase["bytes_per_second"]/1e6:.0f}/{cpu["cpu_seconds_per_gb"]:.2f}')
                elif phase["name"] == "later-nights":
                    line.append(f'{phase["bytes_per_second"]/1e6:.0f}/{cpu["cpu_seconds_per_gb"]:.3f}/y{cpu["disk_syncs"]/phase["logical_bytes"]*1e9:.0f}')
                elif workload == "s" and phase["name"] != "check":
                    line.append(f'{phase["completed_per_second"]:.0f}/s {phase["latency_seconds"]["p99"]*1e3:.1f}ms')
        except Exception as error:
            line.append(repr(error)[:40])
        run("local", "down", "--dir", grid)
        shutil.rmtree(grid)
    print(",".join(switches).replace("/target/release/gridvault", ""), *line, flush=True)
