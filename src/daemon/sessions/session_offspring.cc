// Releases that wait for the processes that the client started under the lease.
//
// A plain release is the caller's word that none of them writes any more, unless it has the image
// open. The end of a scope is not, and nor is a release after a failure.

#include <algorithm>
#include <ranges>

#include "base/countdown.h"
#include "daemon/sessions/session.h"

namespace tenure {

// A grant that is taken back goes on from the one that was offered. A client's shares of one lease
// stand for each other, so each goes on from the oldest.
std::optional<Birth> Session::held_since(const AcquireRequest& asked) {
  std::optional<Birth> since;
  if (const Grant* const share = oldest_in_use(asked.lease)) since = share->offspring.granted;
  const auto offer = offered_.find(asked.lease);
  if (offer == offered_.end() || (asked.presents == 0 && !offer->second.shared)) return since;
  return since && since->is_before(offer->second.granted) ? since : offer->second.granted;
}

// Call it once the request's own grants are ending. Nothing tells which of a program's leases a
// process serves, so only a scope, or a program with no other lease, lays claim to any.
void Session::end_with_children(const wire::Children& children, const std::vector<Numbered>& grants,
                                const EndGrant& end, const std::function<void()>& step_done) {
  const auto in_use = [](const auto& held) { return !held.second.ending; };
  const bool holds_others = peer_->has_other_connections() || std::ranges::any_of(held_, in_use);
  if (!children.of_a_scope && holds_others) {
    for (const auto& [lease, number] : grants)
      end(lease, find_grant(lease, number)->second, false, step_done);
    return;
  }
  const Birth now = Birth::now();
  // Each costs a look at /proc for each descendant. Those that are left out only add to the wait.
  constexpr size_t kMostThreads = 1024;
  const auto threads = children.other_scopes | std::views::take(kMostThreads);
  // An adopted orphan looks like any other child, however late it begins.
  const Birth given_up = children.are_adopted ? Birth::never() : now;
  Offspring offspring{now, given_up, {threads.begin(), threads.end()}};
  for (const auto& [lease, number] : grants) {
    const Birth granted = find_grant(lease, number)->second.offspring.granted;
    if (granted.is_before(offspring.granted)) offspring.granted = granted;
  }
  end_after_offspring(grants, offspring, end, [step_done, steps = grants.size()] {
    for (size_t step = 0; step < steps; ++step) step_done();
  });
}

// They may run for days, so the client has its answer as soon as one is found. Nobody has then
// vouched for their writes.
void Session::end_after_offspring(const std::vector<Numbered>& grants, const Offspring& offspring,
                                  const EndGrant& end, const std::function<void()>& done) {
  const auto each = [this, grants](const auto& visit) {
    for (const auto& [lease, number] : grants) {
      if (const auto held = find_grant(lease, number); held != held_.end())
        visit(lease, held->second);
    }
  };
  each([&](const std::string& lease, Grant& grant) {
    grant.offspring = {offspring.granted, offspring.given_up};
    note_grant(lease, grant);
  });
  const auto outlived = std::make_shared<bool>(false);
  const auto found = [this, each, outlived, done](pid_t pid) {
    each([&](const std::string& lease, const Grant& grant) {
      bundles_.keep_until(lease, grant.generation,
                          fmt::format("process {}, which its holder started, to end", pid));
    });
    if (std::exchange(*outlived, true)) return;
    loop_.scheduler().log(LogLevel::kInfo,
                          "client {} has let go, and process {} keeps its leases held",
                          peer_->pid(), pid);
    host_.notebook().commit();
    each([](const std::string&, Grant& grant) { note_outlived(grant); });
    done();
  };
  const auto ended = [each, outlived, end, done, count = grants.size()] {
    const std::function<void()> step = after(count + 1, *outlived ? [] {} : done);
    size_t left = count + 1;
    each([&](const std::string& lease, Grant& grant) {
      --left;
      end(lease, grant, *outlived, step);
    });
    while (left-- > 0) step();
  };
  peer_->on_offspring_ended(offspring, lifetime_.guard(ended), lifetime_.guard(found));
}

}  // namespace tenure
