use std::net::SocketAddr;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::described::{ADMIN_TOKEN, CLIENT_TOKEN, TOKEN, serve};

/// All that comes back before the connection ends.
async fn exchange(to: SocketAddr, request: &[u8]) -> String {
    let (mut stream, mut reply) = (TcpStream::connect(to).await.unwrap(), Vec::new());
    // The server may hang up in mid-request.
    _ = stream.write_all(request).await;
    _ = stream.read_to_end(&mut reply).await;
    String::from_utf8_lossy(&reply).into_owned()
}

async fn ask(to: SocketAddr, line: &str, token: Option<&str>) -> (u16, String) {
    let header = token.map(|token| format!("Authorization: Bearer {token}\r\n")).unwrap_or_default();
    let reply = exchange(to, format!("{line} HTTP/1.1\r\nConnection: close\r\n{header}\r\n").as_bytes()).await;
    (reply[9..12].parse().unwrap(), reply.split_once("\r\n\r\n").unwrap().1.into())
}

#[tokio::test]
async fn nothing_about_the_grid_is_told_without_a_token_and_nothing_is_changed_with_one() {
    let port = serve().await;
    for path in [
        "/metrics",
        "/api/status",
        "/api/trend/minutes",
        "/api/trend/hours",
        "/api/trend/days",
        "/api/jobs",
        "/api/tenants",
        "/api/growth",
    ] {
        assert_eq!(ask(port, &format!("GET {path}"), None).await.0, 401);
        assert_eq!(ask(port, &format!("GET {path}"), Some("a-guess")).await.0, 401);
        assert_eq!(ask(port, &format!("GET {path}"), Some(TOKEN)).await.0, 200);
        assert_eq!(ask(port, &format!("POST {path}"), Some(TOKEN)).await.0, 405);
    }
    assert_eq!(ask(port, "GET /../../etc/passwd", Some(TOKEN)).await.0, 404);
}

#[tokio::test]
async fn only_an_administrator_learns_of_a_client_or_a_key() {
    let port = serve().await;
    let versions = "GET /api/versions?domain=1&prefix=client-7%2Fetc&exact=true";
    for line in ["GET /api/jobs", "GET /api/jobs?find=+CLIENT-11999+etc", versions] {
        assert!(ask(port, line, Some(ADMIN_TOKEN)).await.1.contains("client-"));
        assert!(!ask(port, line, Some(TOKEN)).await.1.contains("client-"));
        assert!(!ask(port, line, Some(CLIENT_TOKEN)).await.1.contains("client-"));
    }
    assert_eq!(
        ask(port, "GET /api/jobs?find=client-7", Some(TOKEN)).await,
        ask(port, "GET /api/jobs", Some(TOKEN)).await
    );
    let (_, metrics) = ask(port, "GET /metrics", Some(ADMIN_TOKEN)).await;
    assert!(metrics.contains(r#"gridvault_domain_overdue_jobs{domain="tenant-75"} 1"#) && !metrics.contains("client-"));
    assert_eq!(ask(port, "GET /api/jobs?skip=-1", Some(ADMIN_TOKEN)).await.0, 400);
}

#[tokio::test]
async fn a_process_that_is_not_ready_is_alive_and_says_why() {
    let port = serve().await;
    assert_eq!(ask(port, "GET /healthz", None).await.0, 200);
    assert_eq!(ask(port, "GET /readyz", None).await, (503, "it is only described\n".into()));
}

#[tokio::test]
async fn metrics_grow_with_the_nodes_and_not_with_the_supernodes() {
    let (_, metrics) = ask(serve().await, "GET /metrics", Some(TOKEN)).await;
    let series = metrics.lines().filter(|line| !line.starts_with('#'));
    let series = series.filter(|line| line.contains("_jobs") || !line.starts_with("gridvault_domain_"));
    let (of_jobs, others): (Vec<_>, Vec<_>) = series.partition(|line| line.contains("_jobs"));
    assert!(others.len() < 2 * 1000 + 50);
    assert_eq!(of_jobs.len(), 6 + 8, "six for the grid, and one for each kind of trouble that a tenant has");
    assert!(metrics.contains(r#"gridvault_grid_node_up{node="<img src=x>\"\n"} 0.0"#), "{metrics}");
}

#[tokio::test]
async fn garbage_and_slow_and_oversized_requests_keep_nobody_out() {
    let port = serve().await;
    let mut slow = Vec::new();
    for _ in 0..300 {
        let mut stream = TcpStream::connect(port).await.unwrap();
        stream.write_all(b"GET /hea").await.unwrap();
        slow.push(stream);
    }
    let oversized = [&b"GET /healthz HTTP/1.1\r\nX: "[..], &[b'x'; 1 << 20], b"\r\n\r\n"].concat();
    for request in [&[0xff; 4096][..], &oversized] {
        assert!(!exchange(port, request).await.contains("200 OK"));
    }
    assert_eq!(ask(port, "GET /metrics", Some(TOKEN)).await.0, 200);
}

#[tokio::test]
async fn a_clients_token_learns_of_no_other_domain() {
    let port = serve().await;
    for line in ["GET /metrics", "GET /api/tenants", "GET /api/tenants?find=299", "GET /api/status"] {
        for token in [ADMIN_TOKEN, TOKEN] {
            assert!(ask(port, line, Some(token)).await.1.contains("tenant-299"), "{line}");
        }
        let (code, shown) = ask(port, line, Some(CLIENT_TOKEN)).await;
        assert!(code == 200 && !shown.replace("tenant-0", "").contains("tenant-"), "{line}");
    }
    assert!(ask(port, "GET /api/tenants", Some(CLIENT_TOKEN)).await.1.contains(r#""rest":0"#));
    assert!(ask(port, "GET /metrics", Some(CLIENT_TOKEN)).await.1.contains("tenant-0"));
    assert_ne!(ask(port, "GET /api/jobs", Some(CLIENT_TOKEN)).await, ask(port, "GET /api/jobs", Some(TOKEN)).await);
}

#[test]
fn capacity_leaves_out_a_drained_node_and_what_a_large_one_cannot_fill() {
    use gridvault_api::{NodeStatus, Status};
    let node = |capacity_bytes, drained| NodeStatus { up: true, capacity_bytes, drained, ..NodeStatus::default() };
    let usable = |nodes: &[Vec<NodeStatus>]| Status { nodes: nodes.concat(), ..Status::default() }.usable_bytes();
    assert_eq!(usable(&[vec![node(100, false); 13], vec![node(100, true)]]), 1300);
    assert_eq!(usable(&[vec![node(100, false); 12], vec![node(600, false); 2]]), 1440);
    assert_eq!(usable(&[vec![node(100, false); 11]]), 1100);
}
