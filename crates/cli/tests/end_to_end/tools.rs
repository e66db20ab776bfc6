//! What proxies, probes and certificate managers expect of a server.

use std::process::Command;
use std::time::{Duration, SystemTime};

use crate::harness::{Folder, curl, eventually, signal};

const CONFIG: &str = "localnet/validator-0/node.toml";

fn certify(folder: &Folder, expiry: SystemTime) {
    let mut terms = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    terms.not_after = expiry.into();
    let key = rcgen::KeyPair::generate().unwrap();
    folder.write("localnet/validator-0/api.pem", terms.self_signed(&key).unwrap().pem());
    folder.write("localnet/validator-0/api.key", key.serialize_pem());
}

/// The head and the body, as far as they come within two seconds.
fn fetch(url: &str, options: &[&str]) -> String {
    let mut command = Command::new("curl");
    command.args(["--silent", "--include", "--noproxy", "*", "--max-time", "2", url]);
    String::from_utf8_lossy(&command.args(options).output().unwrap().stdout).into()
}

#[test]
fn an_expired_certificate_shows_and_its_renewal_needs_no_restart_and_survives_a_sighup() {
    let folder = Folder::new();
    let url = folder.localnet(1).api().replace("http:", "https:") + "/v1/status";
    let day = Duration::from_hours(24);
    certify(&folder, SystemTime::now() - day);
    folder.write(
        CONFIG,
        folder.read(CONFIG) + "[api.tls]\ncertificate = 'api.pem'\nkey = 'api.key'\n",
    );
    let admin = tidewater_node::NodeConfig::read(&folder.path(CONFIG)).unwrap().admin.listen;
    let has_expired = || {
        let page = fetch(&format!("http://{admin}/metrics"), &[]);
        page.contains("tidewater_api_certificate_life_seconds -")
    };
    let mut validator = folder.node(CONFIG);
    eventually("the metric shows the expiry", has_expired);

    certify(&folder, SystemTime::now() + day);
    signal("HUP", validator.0.id().into());
    let authority = folder.path("localnet/validator-0/api.pem");
    let trust = ["--cacert", authority.to_str().unwrap()];
    eventually("the new certificate is served", || curl(&url, &trust, None).0 == 200);
    assert!(!has_expired() && validator.0.try_wait().unwrap().is_none());
}

#[test]
fn the_api_serves_health_and_reflection_and_tells_proxies_not_to_buffer_a_stream() {
    let folder = Folder::new();
    let localnet = folder.localnet(1);
    let call = |method: &str, message: &[u8]| {
        folder.write("request", [&[0, 0, 0, 0, message.len() as u8], message].concat());
        let body = format!("@{}", folder.path("request").display());
        let grpc = ["--http2-prior-knowledge", "--header", "content-type: application/grpc"];
        fetch(
            &format!("{}/{method}", localnet.api()),
            &[&grpc[..], &["--data-binary", &body]].concat(),
        )
    };
    eventually("it is serving", || {
        call("grpc.health.v1.Health/Check", b"").contains("\x02\x08\x01")
    });
    eventually("it lists its services", || {
        let method = "grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
        call(method, b"\x3a\x00").contains("tidewater.v1.Tidewater")
    });

    let idle = format!("{}/v1/log/stream?from=1000", localnet.api());
    eventually("an idle stream has a heartbeat", || {
        let answer = fetch(&idle, &["--max-time", "12"]);
        answer.contains("x-accel-buffering: no") && answer.ends_with("\r\n\r\n ")
    });
}
