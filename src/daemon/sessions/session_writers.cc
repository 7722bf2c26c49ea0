// Grants that end only once nobody else writes for their holder: a process that has their image
// open (see ImageWriters), or a server.

#include "daemon/sessions/session.h"
#include "platform/clock.h"

namespace tenure {

// A program that is its own client of a server may let go without its answers. Nothing shows which
// array that is, so an unmapped lease drains them all.
bool Session::may_have_unanswered_writes(const Grant& grant) const {
  return !has_run_a_command_ && !grant.shared && grant.has_image &&
         peer_->has_connected_to_storage();
}

// So may such a command. The writer of a network disk is one, whatever its port.
void Session::drain_after_command(DiskSet image_disks, std::function<void()> done) {
  const auto is_network_disk = [](const auto& held) {
    return is_address(held.first) && held.second.writes_named_disks();
  };
  if (!peer_->has_connected_to_storage() && std::ranges::none_of(held_, is_network_disk))
    return done();
  for (const auto& [lease, grant] : held_)
    bundles_.keep_until(lease, grant.generation,
                        "its image disks to drain, as its command connected to a storage server");
  tasks_.spawn(await_drain(image_disks, std::move(done)));
}

Task<> Session::await_drain(DiskSet disks, std::function<void()> done) {
  for (const Time since = loop_.now(); !host_.expired() && host_.drain_since(since, disks).any();)
    co_await loop_.scheduler().sleep(50ms);
  done();
}

// A holder may have let go of a write that then failed, and only the kernel's log tells of that. It
// leaves out most lines, so any failure counts.
bool Session::may_have_failed_writes(const Grant& grant) const {
  return grant.claim && grant.has_image && !grant.shared &&
         peer_->last_failed_request() >= host_now() - (read_clock(CLOCK_MONOTONIC) - grant.since());
}

// To drain all of an unmapped lease's disks would wait for the very array whose failure fills the
// log. So it drains only those that its holder's writes can have gone to.
Task<> Session::finish_after_failures(Numbered which, Letting letting) {
  const std::optional<DiskSet> arrays = co_await peer_->arrays_within_reach();
  const auto held = find_grant(which.first, which.second);
  if (arrays && held != held_.end()) {
    if (held->second.writes_named_disks())
      co_return co_await finish_after_a_drain(std::move(which), std::move(letting));
    if (arrays->any()) co_await drain_before_the_end(held->first, held->second, *arrays);
  }
  finish_ending(which, letting.writes, false, *letting.reply, letting.done);
}

Task<> Session::drain_before_the_end(const std::string& lease, const Grant& grant, DiskSet disks) {
  bundles_.keep_until(lease, grant.generation,
                      "its image disks to drain, as a write of its holder's may have failed");
  return await_drain(disks, [] {});
}

// An offer has no drain of its own.
Task<> Session::finish_after_a_drain(Numbered which, Letting letting) {
  const auto held = find_grant(which.first, which.second);
  if (held != held_.end() && held->second.offering) {
    co_await drain_before_the_end(held->first, held->second, held->second.image_disks);
  } else {
    letting.writes = ImageWrites::kAborted;
  }
  finish_ending(which, letting.writes, false, *letting.reply, letting.done);
}

// `found` runs, once, if there is a writer to wait for. `ended` may run at once.
void Session::after_other_writers(const std::string& lease, const Grant& grant,
                                  const std::function<void()>& found,
                                  const std::function<void()>& ended) {
  if (!grant.writes_one_image()) return ended();
  const auto report = [this, lease, generation = grant.generation, found, ended,
                       any = std::make_shared<bool>()](const std::string& writer) {
    if (writer.empty()) return ended();
    bundles_.keep_until(lease, generation, fmt::format("{} to close its image", writer));
    if (std::exchange(*any, true)) return;
    loop_.scheduler().log(LogLevel::kInfo, "client {} has let go, and {} keeps its image open",
                          peer_->pid(), writer);
    host_.notebook().commit();
    found();
  };
  const BlockDevice device = grant.closes_device ? grant.use->image : grant.image;
  peer_->await_image_writers({device, grant.file, grant.counted}, lifetime_.watch(), report);
}

Error Session::no_offer_error() {
  return {ErrorCode::kBusy,
          "no offer is made, since something still has the image open: see `tenure status`"};
}

void Session::note_outlived(Grant& grant) {
  grant.is_outlived = true;
  for (const auto& closed : std::exchange(grant.closings, {})) closed();
}

void Session::answer_before_the_end(const Numbered& which, wire::Done& reply,
                                    const std::function<void()>& done) {
  const auto held = find_grant(which.first, which.second);
  if (held != held_.end() && std::exchange(held->second.offering, false)) {
    note_grant(which.first, held->second);
    reply.error = no_offer_error();
  }
  host_.notebook().commit();
  if (held != held_.end()) note_outlived(held->second);
  done();
}

// They may run for days, so the client has its answer as soon as one is found. Nobody has then
// vouched for their writes.
void Session::end_after_writers(const std::string& lease, Grant& grant,
                                const std::optional<LateWrites::Scope>& scope, ImageWrites writes,
                                const std::shared_ptr<wire::Done>& reply,
                                const std::function<void()>& done) {
  grant.ending = true;
  note_grant(lease, grant);
  if (grant.closes_device) {
    return tasks_.spawn(end_with_device(
        {lease, grant.number}, {.scope = scope, .writes = writes, .reply = reply, .done = done}));
  }
  const auto outlived = std::make_shared<bool>(false);
  const auto found = [=, this, number = grant.number] {
    *outlived = true;
    answer_before_the_end({lease, number}, *reply, done);
  };
  after_other_writers(lease, grant, found, [=, this, number = grant.number] {
    const std::function<void()> rest = *outlived ? [] {} : done;
    const auto held = find_grant(lease, number);
    if (held == held_.end()) return rest();
    if (!*outlived) return end_after_kernel(lease, held->second, scope, writes, reply, rest);
    end_after_kernel(lease, held->second, {{.may_run = true}}, ImageWrites::kAborted, reply, rest);
  });
}

}  // namespace tenure
