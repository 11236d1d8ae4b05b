//! Who may send what.

use crate::{
    harness::*,
    operators::{dial_as, secure_port_with},
};
use prost::Message;
use prost_types::FileDescriptorSet;
use quillmark_gateway::Options;
use quillmark_proto::{limits::RESTORE_ACCOUNT, *};
use quillmark_tls::{Authority, Permission, Prefix, Role};
use std::collections::BTreeMap;
use tonic::{Code, client::Grpc, transport::Channel};
use tonic_prost::ProstCodec;

/// Each may do all that those before it may.
const ROLES: [&str; 6] = ["tenant", "reader", "client", "admin", "node", "nobody"];

const METHODS: [(&str, &str); 4] = [
    (
        "tenant",
        "Ledger/Execute Ledger/Pipeline Cluster/GetMap Cluster/GetStatus \
         Accounts/Sum Accounts/List Changes/Now Changes/Follow",
    ),
    (
        "reader",
        "Admin/Inspect Admin/GetCensus Admin/GetHealth Admin/GetFigures Admin/ListSlow \
         Admin/GetRetention Archive/ReadGroups",
    ),
    (
        "admin",
        "Cluster/Move Admin/NoteBackup Admin/Init Admin/Change Admin/ListSurvivors Admin/Revive \
         Admin/ListIntents Admin/EndIntent Admin/MakeLateLeg \
         Admin/InspectCopy Admin/Mend Admin/Condemn Admin/InjectFault Archive/BeginBackup \
         Archive/RelayGroups Changes/Expire",
    ),
    (
        "node",
        "Admin/ReadRecords Admin/ReadMembership Admin/GetHorizon Admin/AskFeed Admin/GetBeginning \
         Admin/GetRemovalAck Admin/Relay",
    ),
];

/// A connection for each role, to a port whose node runs every request.
async fn callers() -> [Channel; 5] {
    let home = tempfile::tempdir().unwrap();
    let (all, mut port) = (home.path(), secure_port_with(home.path(), 1, Options::default()).await);
    let reader =
        Authority::open(all).unwrap().issue_to("reports", Role::Client, Permission::Read).unwrap();
    let prefix = Prefix::new("acme/").unwrap();
    let tenant =
        Authority::open(all).unwrap().issue_to_tenant("acme", &prefix, Permission::Read).unwrap();
    let callers = [
        (&*tenant, Role::Client),
        (&*reader, Role::Client),
        (all, Role::Client),
        (all, Role::Admin),
        (all, Role::Node(1)),
    ]
    .map(|(certificates, role)| dial_as(&port, certificates, role));
    tokio::spawn(async move {
        loop {
            port.take().await.1.reply(done());
        }
    });
    callers
}

async fn least_role(
    callers: &[Channel],
    method: &str,
    message: impl Message + Clone + 'static,
) -> &'static str {
    let mut are_allowed = Vec::new();
    for channel in callers {
        let (mut grpc, path) = (Grpc::new(channel.clone()), format!("/quillmark.v1.{method}"));
        grpc.ready().await.unwrap();
        let (call, codec) = (tonic::Request::new(message.clone()), ProstCodec::<_, ()>::default());
        let answer = soon(grpc.server_streaming(call, path.parse().unwrap(), codec)).await;
        are_allowed.push(!answer.is_err_and(|it| it.code() == Code::PermissionDenied));
    }
    assert!(are_allowed.is_sorted(), "{method}: {are_allowed:?}");
    ROLES[are_allowed.partition_point(|it| !it)]
}

#[tokio::test]
async fn every_method_has_a_row_and_is_refused_to_lesser_roles() {
    let (callers, mut found) = (callers().await, BTreeMap::new());
    for service in
        FileDescriptorSet::decode(DESCRIPTORS).unwrap().file.iter().flat_map(|it| &it.service)
    {
        for method in service.method.iter().map(|it| format!("{}/{}", service.name(), it.name())) {
            let role = least_role(&callers, &method, ()).await;
            found.insert(method, role);
        }
    }
    let rows = METHODS.iter().flat_map(|(role, all)| all.split(' ').map(|it| (it.into(), *role)));
    assert_eq!(found, rows.collect());
}

#[tokio::test]
async fn some_fields_need_a_greater_role_than_their_methods() {
    let callers = &callers().await;
    let step = vec![op::Kind::Step(vec![0].into()).into()];
    for (role, request) in [
        ("client", write(1, "a")),
        ("admin", write(1, RESTORE_ACCOUNT)),
        ("admin", Request { restore_epoch: 1, ..write(1, "a") }),
        ("nobody", Request { ops: step, ..write(1, "a") }),
    ] {
        assert_eq!(least_role(callers, "Ledger/Execute", request).await, role);
    }
    let hold = NowRequest { hold_after: Some(0) };
    assert_eq!(least_role(callers, "Changes/Now", hold).await, "admin");
    let save = ReadGroupsRequest { destination: Some(<_>::default()), ..<_>::default() };
    assert_eq!(least_role(callers, "Archive/ReadGroups", save).await, "admin");
    for (role, history_after, names_only) in
        [("tenant", None, false), ("reader", Some(0), false), ("reader", None, true)]
    {
        let cut = Some(Cut { history_after, ..<_>::default() });
        let read = ReadGroupsRequest { cut, names_only, ..<_>::default() };
        assert_eq!(least_role(callers, "Archive/ReadGroups", read).await, role);
    }
    for (role, prefix) in [("tenant", "ac"), ("tenant", "acme/shop"), ("reader", "acme2")] {
        let cut = Some(Cut { account_prefix: prefix.into(), ..<_>::default() });
        let read = ReadGroupsRequest { cut, ..<_>::default() };
        assert_eq!(least_role(callers, "Archive/ReadGroups", read).await, role);
        let list = ListAccountsRequest { prefix: prefix.into(), ..<_>::default() };
        assert_eq!(least_role(callers, "Accounts/List", list).await, role);
    }
    let propose = MendRequest { step: mend_request::Step::Propose.into(), ..<_>::default() };
    assert_eq!(least_role(callers, "Admin/Mend", propose).await, "node");
}
