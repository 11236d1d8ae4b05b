# 69. A web page could write to, and administer, a plain cluster on loopback

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A page of another site, in Chromium, changed a balance and paused the rebalancer. After DNS rebinding it could also list the accounts.

## Cause

The gRPC paths took HTTP/1.1 and any content type, which a browser sends to any site unasked. Nothing looked at `Origin` or `Host`.

## Fix

Every gRPC path demands HTTP/2 and `application/grpc`, and refuses a request that has an `Origin`. A plain loopback port shows its pages only as `localhost` or by an IP address (`gateway/connection/cross_site.rs`).

## Test

`no_call_is_taken_from_a_web_page`, `a_plain_loopback_port_shows_nothing_under_the_name_of_a_site`

## Cost

A proxy in front of a plain loopback port must send `Host: localhost` for the pages, and a gRPC-Web proxy must drop `Origin`. With `--insecure` on another address the node cannot know its own names, so only the calls are guarded there.

## Review

A second reader asked for five pages under four misleading names, such as `127.0.0.1.evil.example` and `localhost@evil.example`, and sent a call over HTTP/1.1 with gRPC's content type by three methods. All were refused. It held.
