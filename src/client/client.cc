#include "tenure/client.h"

#include <fmt/core.h>
#include <poll.h>

#include <algorithm>
#include <numeric>

namespace tenure {
namespace {

using std::chrono::microseconds;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kPatience{30};

// Dispatches until `done`, and returns false if `wait` ends first.
bool run_until(AsyncClient& connection, microseconds wait, const std::function<bool()>& done) {
  const auto deadline = Clock::now() + wait;
  while (!done()) {
    if (Clock::now() >= deadline) return false;
    pollfd readable{connection.fd(), POLLIN, 0};
    poll(&readable, 1, 1000);
    connection.dispatch();  // An error reaches the callbacks.
  }
  return true;
}

// Calls `start` with a callback, and returns what that callback gets.
template <typename T, typename Start>
Expected<T> await(AsyncClient& connection, microseconds wait, Start start) {
  // Shared, since the answer may come after a timeout.
  auto answer = std::make_shared<std::optional<Expected<T>>>();
  const Expected<> started = start([answer](Expected<T> value) { *answer = std::move(value); });
  if (!started) return tl::make_unexpected(started.error());
  if (run_until(connection, wait, [&] { return answer->has_value(); })) return std::move(**answer);
  return tl::make_unexpected(Error{
      ErrorCode::kTimeout, fmt::format("tenured has not finished after {} s", kPatience.count())});
}

Error naming_lease(const LeaseResult& failed) {
  Error error = failed.generation.error();
  error.message = fmt::format("\"{}\": {}", failed.name, error.message);
  return error;
}

}  // namespace

Expected<Client> Client::connect(const std::string& socket_path) {
  return AsyncClient::connect(socket_path).map([](AsyncClient&& connection) {
    return Client(std::move(connection));
  });
}

Expected<uint64_t> Client::acquire(LeaseRequest lease, microseconds wait) {
  return acquire_each({std::move(lease)}, wait).front().generation;
}

std::vector<LeaseResult> Client::acquire_each(std::vector<LeaseRequest> leases, microseconds wait) {
  std::vector<LeaseResult> results;
  results.reserve(leases.size());
  for (const LeaseRequest& lease : leases) {
    results.push_back({static_cast<uint32_t>(results.size()), lease.name});
  }
  size_t undecided = leases.size();
  const auto started =
      connection_.acquire(std::move(leases), wait, [&](std::span<LeaseResult> decided) {
        for (LeaseResult& result : decided) results[result.index] = std::move(result);
        undecided -= decided.size();
      });
  if (started) {
    // The daemon keeps the time. Giving up here could leave a grant that nobody knows of.
    run_until(connection_, kWaitForever, [&] { return undecided == 0; });
  } else {
    for (LeaseResult& result : results) result.generation = tl::make_unexpected(started.error());
  }
  return results;
}

// It waits for a lease only while it holds none with a later name, so waits cannot form a cycle.
Expected<std::vector<uint64_t>> Client::acquire_all(const std::vector<LeaseRequest>& leases,
                                                    microseconds wait) {
  const auto name_of = [&](size_t index) -> const std::string& { return leases[index].name; };
  std::vector<size_t> order(leases.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, name_of);
  if (const auto twice = std::ranges::adjacent_find(order, {}, name_of); twice != order.end()) {
    return tl::make_unexpected(
        Error{ErrorCode::kRefused, fmt::format("\"{}\" is listed twice", name_of(*twice))});
  }

  if (std::ranges::any_of(leases, &LeaseRequest::presents)) {
    return tl::make_unexpected(
        Error{ErrorCode::kRefused, "a handover cannot be all or none: use acquire_each"});
  }

  const auto deadline = Clock::now() + std::min(wait, kWaitForever);
  std::vector<uint64_t> generations(leases.size());
  size_t kept = 0;  // The first `kept` of `order` are held.
  for (bool waiting = false; kept < order.size(); waiting = !waiting) {
    // By turns: try all that remain at once, then wait for the first that failed.
    std::vector<LeaseRequest> asked;
    for (size_t i = kept; i < (waiting ? kept + 1 : order.size()); ++i) {
      asked.push_back(leases[order[i]]);
    }
    // A call that has waited ends as a timeout, even if no time is left for its last attempt.
    const auto time_left = std::max(std::chrono::ceil<microseconds>(deadline - Clock::now()),
                                    std::min(wait, microseconds(1)));
    std::optional<Error> error;
    std::vector<std::string> surplus;
    for (LeaseResult& result : acquire_each(std::move(asked), waiting ? time_left : kNoWait)) {
      if (result.generation && !error) {
        generations[order[kept++]] = *result.generation;
      } else if (result.generation) {
        surplus.push_back(std::move(result.name));
      } else if (!error || result.generation.error().code == ErrorCode::kRefused) {
        error = naming_lease(result);
      }
    }
    const bool give_up =
        error && (waiting || wait <= kNoWait || error->code == ErrorCode::kRefused);
    for (size_t i = 0; give_up && i < kept; ++i) surplus.push_back(name_of(order[i]));
    if (!surplus.empty()) release(std::move(surplus));  // The daemon finishes a slow one.
    if (give_up) return tl::make_unexpected(*error);
  }
  return generations;
}

Expected<> Client::release(std::vector<std::string> leases, Writes writes) {
  return await<void>(connection_, kPatience, [&](auto done) {
    return connection_.release(std::move(leases), writes, done);
  });
}

Expected<> Client::offer(std::vector<std::string> leases) {
  return await<void>(connection_, kPatience,
                     [&](auto done) { return connection_.offer(std::move(leases), done); });
}

Expected<Status> Client::status(std::vector<std::string> leases) {
  return await<Status>(connection_, kPatience,
                       [&](auto done) { return connection_.status(std::move(leases), done); });
}

Expected<> Client::leave() {
  return await<void>(connection_, kPatience, [&](auto done) { return connection_.leave(done); });
}

Expected<> Client::repair_disk(uint32_t disk) {
  return await<void>(connection_, kWaitForever,
                     [&](auto done) { return connection_.repair_disk(disk, done); });
}

}  // namespace tenure
