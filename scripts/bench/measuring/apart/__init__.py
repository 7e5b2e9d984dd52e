"""The parts of `scripts/bench/night-apart`. The disks, clients, timetable and marks are those of `measuring.night`."""
