#include "cli/run/job.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <cstdlib>
#include <map>
#include <ranges>
#include <thread>

#include "base/in_quotes.h"
#include "cli/connect.h"
#include "cli/messages.h"
#include "cli/run/named_devices.h"
#include "cli/run/page_notes.h"
#include "cli/run/started_guests.h"
#include "cli/run/supervise.h"
#include "client/batches.h"
#include "client/core.h"
#include "client/shared_connection.h"
#include "client/stale_cache.h"
#include "client/write_tally.h"
#include "protocol/timers.h"

namespace tenure::cli {
namespace {

using std::chrono::microseconds;
using Turn = SharedConnection::Turn;

constexpr std::string_view kEveryDisk =
    "without --image-disk or a match in the map, a takeover waits until every disk has drained the "
    "old holder's writes";

std::vector<std::string> names_of(std::span<const LeaseRequest> leases) {
  std::vector<std::string> names;
  names.reserve(leases.size());
  for (const LeaseRequest& lease : leases) names.push_back(known_as(lease));
  return names;
}

std::span<const LeaseRequest> held_alone(const Job& job) {
  return {job.leases.begin(), std::ranges::find_if(job.leases, &LeaseRequest::shared)};
}

void release(Client& client, const std::vector<std::string>& names,
             Writes writes = Writes::kEnded) {
  if (names.empty()) return;
  const Expected<> released = client.release(names, writes);
  if (released) return;
  say("the release is not confirmed: " + released.error().message);
  if (writes == Writes::kAborted)
    say("the leases stay held until their image disks have drained: see `tenure status`");
}

// Just before each renewal, a healthy host has only its expiry less one interval left.
Expected<> check_notice(Client& client, const Job& job, const Deadline& deadline) {
  if (!job.notice) return {};
  Expected<Status> status;
  while ((status = client.status({known_as(job.leases.front())})) && !status->timers &&
         deadline.left() != kNoWait)
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  if (!status || !status->timers) return {};  // The acquire says what is wrong.
  // A span that is longer just now, as after a join, can shrink to what the operator asked for.
  double expiry = status->timers->expiry_s;
  if (const double outage = status->timers->wanted_ride_out_s; outage > 0)
    expiry = std::min(expiry, outage + status->timers->renew_s + to_seconds(kTimeToRecover));
  const double longest = expiry - slow_renew_s(status->timers->renew_s, expiry);
  if (std::chrono::duration<double>(*job.notice).count() < longest) return {};
  return tl::make_unexpected(Error{
      ErrorCode::kRefused,
      fmt::format("--notice must be under {:g} s, the expiry less the time between renewals, or it "
                  "would stop the command on a healthy host",
                  longest)});
}

// The first attempt does not wait, so that the user can be told what the wait is for.
Expected<Generations> acquire_all(Client& client, const std::vector<LeaseRequest>& leases,
                                  const Deadline& deadline) {
  auto generations = client.acquire_all(leases);
  if (generations) return generations;
  const Error& error = generations.error();
  if (error.code == ErrorCode::kRefused || error.code == ErrorCode::kDisconnected ||
      deadline.left() == kNoWait)
    return generations;
  say_waiting(error);
  if (error.code == ErrorCode::kBusy && !leases.front().image_disks && leases.front().image.empty())
    say(kEveryDisk);
  return client.acquire_all(leases, std::max(deadline.left(), microseconds(1)));
}

// Those that present nothing come first, since they can be given back. An offer that is taken
// cannot, and a rescue that is taken counts as a guest that starts.
Expected<Generations> take_over(Client& client, const Job& job, const Deadline& deadline) {
  std::vector<LeaseRequest> fresh;
  std::vector<LeaseRequest> offered;
  for (const LeaseRequest& lease : job.leases)
    (lease.presents == 0 ? fresh : offered).push_back(lease);
  auto first = fresh.empty() ? Generations() : acquire_all(client, fresh, deadline);
  if (!first) return first;

  std::vector<std::string> held = names_of(fresh);
  auto [last, errors] = client.acquire_each(offered, deadline.left());
  if (!errors.empty()) {
    for (size_t i = 0; i < offered.size(); ++i) {
      if (last[i] != 0) held.push_back(known_as(offered[i]));
    }
    release(client, held);
    Error& error = errors.begin()->second;
    error.message = fmt::format("{}: {}", in_quotes(error.lease), error.message);
    return tl::make_unexpected(error);
  }
  Generations generations;
  auto next_fresh = first->begin();
  auto next_offered = last.begin();
  for (const LeaseRequest& lease : job.leases)
    generations.push_back(lease.presents == 0 ? *next_fresh++ : *next_offered++);
  return generations;
}

void export_generations(const Job& job, const Generations& generations) {
  const std::string first = std::to_string(generations.front());
  setenv(job.is_election ? "TENURE_TERM" : "TENURE_GENERATION", first.c_str(), 1);
  if (job.is_election) return;
  setenv("TENURE_GENERATIONS", fmt::to_string(fmt::join(generations, " ")).c_str(), 1);
}

bool writes_to_images(const Job& job) {
  const auto& image_disks = job.leases.front().image_disks;
  return !image_disks || !image_disks->empty();
}

LeftMounts mounts_of(const Job& job) {
  const std::set<std::string> images = only_images(job);
  return images.empty() ? LeftMounts(named_devices(job)) : LeftMounts::on_images(images);
}

// If the guest is lost, it then keeps its old definition until the new one has been saved.
Expected<> name_guest(Client& client, const Job& job) {
  if (!job.definition) return {};
  // A user who may not define it would take it off the list.
  if (const auto allowed = client.open_rescues();
      !allowed && allowed.error().code == ErrorCode::kRefused)
    return tl::make_unexpected(allowed.error());
  return SharedConnection::of(client).use(nullptr, [&](Turn& turn) {
    turn.core().acquires.name_guest(known_as(job.leases.front()));
    return Expected<>();
  });
}

// A rescue keeps its definition. To save the same again would settle it before it has started.
Expected<> define(Client& client, const Job& job, uint64_t generation) {
  if (!job.definition) return {};
  const std::string& lease = job.leases.front().name;
  if (lease == job.rescued) {
    const Expected<Definition> kept = client.definition(lease, generation);
    if (kept && kept->body == job.definition->body) return {};
    if (!kept && kept.error().code != ErrorCode::kRefused) return tl::unexpected(kept.error());
  }
  return client.define(lease, generation, *job.definition);
}

// A rescuer that attends says itself when the guest is up. With no such rescuer, a command that
// has run for a while has started.
void settle_once_started(const std::stop_token& ended, Client& client, const Job& job,
                         const Canceller* canceller) {
  constexpr int kSecondsToStart = 10;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (int unattended = 0; unattended < kSecondsToStart;) {
    std::condition_variable_any().wait_for(lock, ended, 1s, [] { return false; });
    if (ended.stop_requested()) return;
    const Expected<std::vector<OpenRescue>> open = client.open_rescues(canceller);
    if (!open) continue;
    const auto own = std::ranges::find(*open, *job.rescued, &OpenRescue::name);
    if (own == open->end()) return;
    unattended = own->attended ? 0 : unattended + 1;
  }
  const Expected<> settled = client.settle(*job.rescued, 0, canceller);
  if (!settled && settled.error().code != ErrorCode::kCancelled)
    say("the rescue is not settled: " + settled.error().message);
}

Ending run_command(Client& client, const Job& job, uint64_t generation,
                   const StartedGuests* guests) {
  const Expected<int> socket = SharedConnection::of(client).use(
      nullptr, [](Turn& turn) { return Expected<int>(turn.core().conversation.socket()); });
  const Command command{job.command,     *socket,        writes_to_images(job),
                        job.is_election, mounts_of(job), job.rescued.has_value(),
                        guests};
  const bool has_memory = job.definition && job.definition->guest.memory_bytes > 0;
  if (!job.notice && !job.rescued && !has_memory) return supervise(command);
  Canceller canceller;
  std::jthread lookout;
  std::jthread settler;
  std::jthread noter;
  const Ending ending = supervise(command, [&] {
    if (job.rescued) settler = std::jthread(settle_once_started, std::ref(client), job, &canceller);
    if (has_memory)
      noter = std::jthread(keep_noting_pages, std::ref(client), job, generation, &canceller);
    if (!job.notice) return;
    lookout = std::jthread([&] {
      const Expected<Loss> loss = client.await_loss(*job.notice, kWaitForever, &canceller);
      if (!loss) return;
      kill(getpid(), SIGTERM);  // It is passed on like any other.
      say_losing(*loss);        // This can block.
    });
  });
  canceller.cancel();
  return ending;
}

// Linux's counts cannot show that a command wrote nothing: a child can have gone uncounted.
wire::Written written_by(const Job& job, const Ending& ending, const WriteTally& before) {
  const bool alone = ending.writes == Writes::kEnded && !ending.had_grandchildren;
  wire::Written written = before.written();
  // Any more than one plain program may have had a container's or a jail's device nodes.
  const auto outside_dev = [](const std::string& device) { return !device.starts_with("/dev/"); };
  const bool other_nodes =
      ending.changed_program || std::ranges::any_of(named_devices(job), outside_dev);
  // Only an uncounted child can have written then, and the holder's ledger shows where.
  const bool plain = alone && (!other_nodes || !before.counts_childrens_writes());
  written.device_folder = plain && written.since_us != 0 ? device_folder() : 0;
  written.same_mounts = alone && ending.same_mounts;
  return written;
}

// A command can end with its writes still in the page cache, or in an io_uring ring.
// It asks on the holder's own connection, since the daemon may admit no other.
Expected<> await_writes(Client& client, const Job& job, const Ending& ending,
                        const WriteTally& before) {
  const wire::Flush request{
      .written = written_by(job, ending, before),
      .succeeded = ending.writes == Writes::kEnded,
      .devices = ending.left_running ? std::vector<uint64_t>() : numbers_of(named_devices(job)),
      .began_us = static_cast<uint64_t>(ending.began.time_since_epoch().count()),
      .ended_us = static_cast<uint64_t>(ending.ended.time_since_epoch().count()),
      .only_reports = ending.left_running};
  return SharedConnection::of(client).use(nullptr, [&](Turn& turn) -> Expected<> {
    turn.core().holdings.note_end_of_guests();
    const auto answer = std::make_shared<std::optional<Expected<>>>();
    const auto answered = [&] { return answer->has_value(); };
    return turn.core()
        .call(request, [answer](Expected<> done) { *answer = std::move(done); })
        .and_then([&] {
          // The keeper's name tells the daemon too, but that could come after a rescuer's word.
          if (request.only_reports && !job.rescued) {
            return turn.wait([&] { return answered() || turn.core().conversation.socket() < 0; },
                             std::chrono::seconds(5));
          }
          Expected<> waited = turn.wait(answered, std::chrono::seconds(5));
          if (!waited) say("the command has ended; waiting for this host's writes");
          while (!waited && waited.error().code == ErrorCode::kTimeout && !signal_pending())
            waited = turn.wait(answered, std::chrono::seconds(1));
          return answer->value_or(waited);
        });
  });
}

// Each offer's generation, by lease.
using Offers = std::map<std::string, uint64_t>;

// One read tells of them all, where each watch would need its own. If it fails, the watches tell.
void forget_those_taken(Client& client, Offers& offers, const Canceller* canceller) {
  if (offers.empty()) return;
  const auto names = std::views::keys(offers);
  const auto leases = client.who_holds({names.begin(), names.end()}, canceller);
  if (!leases) return;
  for (const Status::Lease& lease : *leases) {
    if (lease.holder ? lease.holder->generation != offers.at(lease.name) : lease.claimants.empty())
      offers.erase(lease.name);
  }
}

// Returns once every offer has been taken.
Expected<> hand_over(Client& client, const Job& job, const Generations& generations) {
  const std::span<const LeaseRequest> leases = held_alone(job);
  const Canceller* const on_signal = cancel_on_signals();
  const Deadline deadline(*job.offer);
  if (auto offered = client.offer(names_of(leases), on_signal); !offered) return offered;
  say_offered(leases, generations);
  Offers offers;
  for (size_t i = 0; i < leases.size(); ++i) offers[known_as(leases[i])] = generations[i];
  for (; !offers.empty(); forget_those_taken(client, offers, on_signal)) {
    const auto [name, generation] = *offers.begin();
    // An offer has no value.
    Expected<Leader> holder = LeaseHolder{.generation = generation};
    while (holder && *holder && (*holder)->generation == generation)
      holder = client.watch(name, Leader(*holder), deadline.left(), on_signal);
    if (holder) {
      offers.erase(name);
      continue;
    }
    Error& error = holder.error();
    // The host has no room for another watch, which is no reason to give the leases up.
    if (error.code == ErrorCode::kRefused && deadline.left() == kNoWait)
      error.code = ErrorCode::kTimeout;
    if (error.code == ErrorCode::kRefused) {
      std::this_thread::sleep_for(std::min<microseconds>(deadline.left(), std::chrono::seconds(1)));
      continue;
    }
    error.lease = name;
    if (error.code == ErrorCode::kTimeout || error.code == ErrorCode::kCancelled)
      error.message = fmt::format("{}: the offer was not seen to be taken", in_quotes(name));
    return tl::make_unexpected(error);
  }
  return {};
}

}  // namespace

int carry_out(const std::string& socket, const Job& job) {
  const Deadline deadline(job.wait);
  Expected<Client> connected = connect_by(socket, deadline);
  if (!connected) return report(connected.error());
  Client& client = *connected;
  if (const Expected<> fits = check_notice(client, job, deadline); !fits)
    return report(fits.error());
  if (const Expected<> named = name_guest(client, job); !named) return report(named.error());
  const auto generations = job.rescued || job.leases.front().presents != 0
                               ? take_over(client, job, deadline)
                               : acquire_all(client, job.leases, deadline);
  if (!generations) return report(generations.error());
  if (const Expected<> may = define(client, job, generations->front()); !may) {
    release(client, names_of(job.leases));
    return report(may.error());
  }
  say_granted(job.leases, *generations);
  export_generations(job, *generations);

  for (const std::string& device : named_devices(job)) drop_cache_of_device(device);
  const WriteTally before = WriteTally::now();
  const StartedGuests guests(job);
  // A leader may well start guests, and its term must not wait for them.
  const bool awaits_guests = !job.is_election && writes_to_images(job);
  Ending ending = run_command(client, job, generations->front(), awaits_guests ? &guests : nullptr);
  if (awaits_guests) guests.await_unnamed(ending);
  if (ending.left_running) {
    // A mount that keeps the leases must not pass for a guest that runs.
    if (ending.left_only_mounts) std::ignore = await_writes(client, job, ending, before);
    say("tenured keeps the leases held until then");
    if (!job.offer || ending.exit_code != 0) return ending.exit_code;
    return report(Error{ErrorCode::kTimeout, "no offer is made"});
  }
  if (const Expected<> ended = await_writes(client, job, ending, before); !ended) {
    say(ended.error().code == ErrorCode::kBusy
            ? "tenured keeps the leases held: " + ended.error().message
            : "tenured keeps the leases held until the command's writes have ended");
    return job.offer && ending.exit_code == 0 ? report(ended.error()) : ending.exit_code;
  }
  batches::forget_writes(client);
  if (job.offer && ending.exit_code == 0) {
    const Expected<> taken =
        ending.writes == Writes::kEnded
            ? hand_over(client, job, *generations)
            : tl::make_unexpected(Error{ErrorCode::kTimeout,
                                        "no offer is made, since a background process failed"});
    if (!taken) ending.exit_code = report(taken.error());
    if (!taken && cancelling_signal() != 0) ending.exit_code = 128 + cancelling_signal();
  }
  release(client, names_of(job.leases), ending.writes);
  return ending.exit_code;
}

}  // namespace tenure::cli
