//! A certificate with a prefix sees and changes only the accounts whose names begin with that.

use crate::harness::{Cluster, Output, quillmark, run};
use tokio::process::Command;

/// A secure cluster, in which the tenants `acme/` and `acme2/` have each paid a shop of their own.
struct Tenants(Cluster);

impl Tenants {
    async fn start() -> Tenants {
        let tenants = Tenants(Cluster::start_secure().await);
        for (name, amount) in [("acme", 30), ("acme2", 7)] {
            let line = format!("certs --application {name} --prefix {name}/ --set-rules");
            run(quillmark(&line).arg(tenants.0.path("certs"))).await.succeeds();
            for line in [
                format!("account open {name}/bank --currency EUR --no-floor"),
                format!("account open {name}/shop --currency EUR"),
                format!("transfer {name}/bank {name}/shop {amount} --currency EUR"),
                format!("add {name}/shop visits {amount}"),
            ] {
                tenants.shell(name, &line).await.succeeds();
            }
        }
        tenants
    }

    async fn shell(&self, tenant: &str, line: &str) -> Output {
        run(self.0.command(line).arg("--tls").arg(self.0.path("certs").join(tenant))).await
    }

    async fn http_code(&self, tenant: &str, path: &str) -> String {
        let mut curl = Command::new("curl");
        curl.current_dir(self.0.path("certs").join(tenant))
            .args("--cacert authority.crt --cert client.crt --key client.key".split(' '))
            .args("--silent --noproxy * --output /dev/null --write-out %{http_code}".split(' '))
            .args(["--connect-to", &format!("::{}", self.0.address(1))])
            .arg(format!("https://node.quillmark.internal{path}"));
        run(&mut curl).await.succeeds()
    }
}

#[tokio::test]
async fn a_tenant_is_refused_every_call_that_names_anothers_account() {
    let tenants = Tenants::start().await;
    for line in [
        "trial-balance --prefix acme2/",
        "put acme2/shop note x",
        "statement acme2/shop",
        "account show acme2/shop",
        "account set acme2/shop --state frozen",
        "hold acme2/shop stay 1 --currency EUR --for 1h",
        "transfer acme2/shop acme/shop 1 --currency EUR",
        "transfer acme/shop acme2/shop 1 --currency EUR",
        "transfer acme/shop acme/bank 1 --fee acme2/shop 1 --currency EUR",
    ] {
        tenants.shell("acme", line).await.fails_with("names begin with `acme/`");
    }
    tenants.shell("acme", "get acme2/shop balance").await.exits_with(5, "names begin with `acme/`");
    assert_eq!(tenants.shell("acme2", "get acme2/shop balance").await.succeeds().trim(), "7");
    assert_eq!(tenants.shell("acme", "get acme/shop balance").await.succeeds().trim(), "30");

    for line in ["slow", "status", "status --json", "cluster wait", "cluster safe-to-stop 1"] {
        tenants.shell("acme", line).await.fails_with("this command concerns the whole cluster");
    }
    for (path, code) in [("/livez", "200"), ("/status.json", "403"), ("/cluster.json", "403")] {
        assert_eq!(tenants.http_code("acme", path).await, code, "{path}");
    }
}

#[tokio::test]
async fn what_covers_the_whole_ledger_shows_a_tenant_only_its_own() {
    let tenants = Tenants::start().await;
    let now = tenants.0.client.now().await.unwrap().time;
    for line in ["export".into(), "accounts".into(), format!("changes --through {now}")] {
        let printed = tenants.shell("acme", &line).await.succeeds();
        assert!(printed.contains("acme/shop") && printed.contains("acme/bank"), "{printed}");
        assert!(!printed.contains("acme2"), "{printed}");
    }
    assert_eq!(tenants.shell("acme", "trial-balance visits").await.succeeds().trim(), "30");
    assert_eq!(tenants.shell("acme2", "trial-balance visits").await.succeeds().trim(), "7");
}
