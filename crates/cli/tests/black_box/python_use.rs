//! The client in `clients/python`, in the hands of ordinary programs on ordinary machines.

use crate::{
    harness::{Cluster, run},
    python::python,
};

/// Runs the function `test` of a file in `clients/python/tests`, with a new cluster's address.
async fn check(file: &str, test: &str) {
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
