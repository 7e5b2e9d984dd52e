//! A real Prometheus, for the tests that watch a real grid.

use std::{
    fs,
    io::{self, Write},
    net::TcpStream,
    process::{Child, Command, Stdio},
};

use serde_json::Value;

use crate::harness::{Grid, logged_address, wait_until};

pub const ALERTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/prometheus/alerts.yml");
const PACKAGED: &str = include_str!("../../../../packaging/prometheus/prometheus.yml");

/// Makes a token, and returns the configuration that holds it.
pub fn client(grid: &Grid, flags: &str) -> toml::Table {
    String::from_utf8(grid.run(&format!("token create {flags}")).succeeds().stdout).unwrap().parse().unwrap()
}

fn monitors(grid: &Grid) -> Vec<String> {
    grid.processes().into_iter().filter_map(|mut process| process.endpoints.pop()).collect()
}

pub struct Prometheus {
    process: Child,
    address: String,
}

impl Prometheus {
    pub fn watch(grid: &Grid) -> Self {
        Self::start(&[grid], None, &fs::read_to_string(ALERTS).unwrap(), "1s")
    }

    /// Uses the packaged configuration, with a job for each grid. A scrape times out after one `interval`.
    pub fn start(grids: &[&Grid], sync: Option<&str>, rules: &str, interval: &str) -> Self {
        let (head, rest) = PACKAGED.split_once("  # One job").unwrap();
        let (job, of_sync) =
            rest.split_once('\n').unwrap().1.split_once("  # Only where gridvault-sync.service runs.\n").unwrap();
        let mut config = "global: { evaluation_interval: 1s }\n".to_owned();
        config += &head.replace("/usr/share/gridvault/", "");
        for (grid, name) in grids.iter().zip(["gridvault", "gridvault-second"]) {
            let client = client(grid, "prometheus --role watch");
            fs::write(grid.path("gridvault-authority.pem"), client["authority"].as_str().unwrap()).unwrap();
            fs::write(grid.path("gridvault-token"), client["token"].as_str().unwrap()).unwrap();
            let job = job.split_once("      - targets").unwrap().0.replace("15s", interval);
            let job = job.replace("/etc/prometheus", grid.path("").to_str().unwrap());
            config += &job.replace("job_name: gridvault", &format!("job_name: {name}"));
            config += &format!("      - targets: {:?}\n", monitors(grid));
        }
        config.extend(sync.map(|address| of_sync.replace("# ", "").replace("127.0.0.1:7422", address)));
        let grid = grids[0];
        fs::write(grid.path("alerts.yml"), rules).unwrap();
        fs::write(grid.path("prometheus.yml"), config).unwrap();
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig=KILL", "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
        command.arg("--web.listen-address=127.0.0.1:0").current_dir(grid.path(""));
        let process = command.stdout(Stdio::null()).stderr(fs::File::create(grid.path("prometheus.log")).unwrap());
        Self {
            process: process.spawn().unwrap(),
            address: logged_address(&grid.path("prometheus.log"), "Listening on"),
        }
    }

    /// Waits until the expression gives a series.
    #[track_caller]
    pub fn sees(&self, expression: &str) {
        // To start `promtool` for each look would take a whole core.
        let query = String::from_iter(expression.bytes().map(|byte| format!("%{byte:02X}")));
        let look = || {
            let mut connection = TcpStream::connect(&self.address).ok()?;
            connection.write_all(format!("GET /api/v1/query?query={query} HTTP/1.0\r\n\r\n").as_bytes()).ok()?;
            serde_json::from_str::<Value>(io::read_to_string(connection).ok()?.split_once("\r\n\r\n")?.1).ok()
        };
        wait_until(expression, || look().is_some_and(|reply| !reply["data"]["result"][0].is_null()));
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
