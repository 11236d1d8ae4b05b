//! The client in `clients/python`, in the hands of ordinary programs on ordinary machines.

use crate::{
    harness::{Cluster, run},
    python::python,
};

/// Runs the function `test` of a file in `clients/python/tests`, with a new cluster's address.
pub(crate) async fn check(file: &str, test: &str) {
    let cluster = Cluster::start(3).await;
    let mut command = python(&format!("clients/python/tests/{file}.py"));
    run(command.args([test, &cluster.address(1)])).await.succeeds();
}

#[tokio::test]
async fn an_argument_of_the_wrong_type_raises_before_anything_is_sent() {
    check("arguments", "wrong_types").await;
}

#[tokio::test]
async fn a_generator_of_operations_runs_on_its_callers_thread() {
    check("arguments", "generators").await;
}

#[tokio::test]
async fn operations_are_read_at_the_call_though_it_is_awaited_later() {
    check("arguments", "awaited_later").await;
}

#[tokio::test]
async fn clients_give_their_descriptors_back_whether_closed_or_dropped() {
    check("surroundings", "descriptors").await;
}

#[tokio::test]
async fn a_finalizer_on_the_clients_thread_cannot_hang_it() {
    check("surroundings", "finalizer").await;
}

#[tokio::test]
async fn under_gevent_it_fails_at_once_and_says_why() {
    check("surroundings", "green_threads").await;
}

#[tokio::test]
async fn it_ignores_a_proxy_for_the_web() {
    check("surroundings", "web_proxy").await;
}

#[tokio::test]
async fn a_clock_that_is_behind_is_named() {
    check("surroundings", "slow_clock").await;
}

#[tokio::test]
async fn it_moves_to_another_event_loop_only_once_the_first_is_done_with() {
    check("surroundings", "other_loops").await;
}

#[tokio::test]
async fn addresses_are_trimmed_and_a_mistyped_one_is_refused() {
    check("surroundings", "typed_addresses").await;
}

#[tokio::test]
async fn a_seed_relays_when_no_address_in_the_map_can_be_reached() {
    check("surroundings", "only_the_seed").await;
}

#[tokio::test]
async fn addresses_that_cannot_be_reached_are_named() {
    check("surroundings", "unreachable_nodes").await;
}

#[tokio::test]
async fn it_lists_every_account_once() {
    check("listing", "pages").await;
}

#[tokio::test]
async fn its_wheel_installs_and_works_beside_older_versions_of_protobuf() {
    check("release", "wheel").await;
}

#[tokio::test]
async fn an_unusable_key_or_certificate_raises_and_is_named() {
    let cluster = Cluster::start_secure().await;
    let mut command = python("clients/python/tests/surroundings.py");
    command.args(["unusable_files", &cluster.address(1)]).arg(cluster.path("certs"));
    run(&mut command).await.succeeds();
}
