// The end of a grant that names a block device: see ImageClosing.

#include <algorithm>

#include "daemon/sessions/session.h"
#include "platform/clock.h"

namespace tenure {

// The release will then wait for the count, so the end of a command need search for nothing.
bool Session::has_only_counted_images() const {
  return !held_.empty() && std::ranges::all_of(held_, [](const auto& held) {
    const Grant& grant = held.second;
    return grant.names_a_device() && !grant.shared && grant.use->has_count();
  });
}

// The grant stays held and noted meanwhile, so a successor takes the same steps.
Task<> Session::end_with_device(Numbered which, Letting letting) {
  const std::string& lease = which.first;
  const Grant grant = find_grant(lease, which.second)->second;
  bool failed = false;
  bool outlived = false;
  // An opener may stay for days, so the client has its answer as soon as one is found.
  const auto answer_now = [&] {
    answer_before_the_end(which, *letting.reply, std::exchange(letting.done, [] {}));
  };
  // Nobody has vouched for that process's writes.
  const auto found_writer = [&] {
    outlived = true;
    answer_now();
  };
  const auto search = [&]() -> Task<> {
    co_await await_writers(which, found_writer);
    // The end of a command may have counted on the count, and searched for nothing.
    const bool is_unknown = outlived || (has_run_a_command_ && grant.names_a_device() &&
                                         !grant.shared && grant.use->has_count());
    if (is_unknown) letting.scope = {.may_run = true};
    failed = co_await await_kernel(which, letting.scope);
  };
  const auto search_again = [&]() -> Task<> {
    const bool was_outlived = std::exchange(outlived, false);
    co_await await_writers(which, found_writer);
    if (outlived) failed |= co_await await_kernel(which, {{.may_run = true}});
    outlived |= was_outlived;
  };
  const auto found = [&, is_logged = false](const image_openers::Opener& opener) mutable {
    if (!std::exchange(is_logged, true)) {
      loop_.scheduler().log(LogLevel::kInfo, "client {} has let go, and its lease waits for {}",
                            peer_->pid(), opener.cause);
    }
    const bool is_a_stranger = opener.pid != peer_->pid() && !grant.shared;
    outlived = outlived || (is_a_stranger && opener.writes);
    answer_now();
  };
  ImageClosing::Plan plan{
      .opened = letting.scope ? letting.scope->written.devices : std::vector<uint64_t>(),
      .granted = grant.since(),
      .shared = grant.shared,
      .writes_elsewhere = !grant.names_a_device(),
      .search = search,
      .search_again = search_again,
      .explain = [&](const auto& cause) { bundles_.keep_until(lease, grant.generation, cause); },
      .found = found};
  ImageClosing::Outcome closed = co_await peer_->close_image(grant.use, std::move(plan));
  if (closed.is_counted && !grant.shared && (letting.scope || has_run_a_command_)) {
    const Duration began = read_clock(CLOCK_REALTIME) - (host_now() - grant.use->granted);
    const bool is_known = grant.use->start->failures && letting.writes == ImageWrites::kEnded;
    failed = peer_->has_lost_writes(is_known ? began.count() : 0);
  }

  if (outlived) letting.writes = ImageWrites::kAborted;
  letting.done = peer_->image_flags().clear_before(std::move(closed.flag), letting.done);
  const bool drains =
      closed.may_have_failed || (grant.offering && may_have_unanswered_writes(grant));
  if (!letting.is_abandoned && drains && !failed)
    co_return co_await finish_after_a_drain(which, std::move(letting));
  if (!letting.is_abandoned)
    co_return finish_ending(which, letting.writes, failed, *letting.reply, letting.done);
  if (host_.expired() || find_grant(lease, which.second) == held_.end()) co_return;
  release_unasked(lease, which.second, ImageWrites::kAborted, letting.done);
  note_client();
  if (held_.empty()) finished_();
}

// These two return at once if the grant has ended in some other way.
Task<> Session::await_writers(Numbered which, std::function<void()> found) {
  const auto held = find_grant(which.first, which.second);
  if (held == held_.end()) co_return;
  co_await await_callback<bool>(loop_.scheduler(), [&](auto done) {
    after_other_writers(held->first, held->second, found, std::bind_front(done, true));
  });
}

Task<bool> Session::await_kernel(Numbered which, std::optional<LateWrites::Scope> scope) {
  const auto held = find_grant(which.first, which.second);
  if (held == held_.end()) co_return false;
  co_return co_await await_callback<bool>(
      loop_.scheduler(), [&](auto done) { after_kernel(held->first, held->second, scope, done); });
}

}  // namespace tenure
