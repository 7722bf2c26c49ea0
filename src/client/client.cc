#include "tenure/client.h"

#include "client/shared_connection.h"

namespace tenure {
namespace {

using std::chrono::microseconds;
using Turn = SharedConnection::Turn;

// Runs an acquire that has been started, until `undecided` is 0 or it has been abandoned.
Expected<> finish(Turn& turn, Expected<AsyncClient::RequestId> started, const size_t& undecided,
                  microseconds wait) {
  if (!started) return tl::make_unexpected(started.error());
  // Also for an exception: the callback points into the caller's frame.
  const auto abandon = [&turn](const AsyncClient::RequestId* id) { turn->abandon(*id); };
  const std::unique_ptr<const AsyncClient::RequestId, decltype(abandon)> open(&*started, abandon);
  return turn.wait([&] { return undecided == 0; }, SharedConnection::patience_for(wait));
}

Error naming_lease(Error error) {
  if (!error.lease.empty()) error.message = fmt::format("\"{}\": {}", error.lease, error.message);
  return error;
}

}  // namespace

Expected<Client> Client::connect(const std::string& socket_path) {
  return AsyncClient::connect(socket_path).map([](AsyncClient&& connection) {
    return Client(std::move(connection));
  });
}

Client::Client(AsyncClient connection)
    : connection_(std::make_unique<SharedConnection>(std::move(connection))) {}
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;
Client::~Client() = default;

Expected<uint64_t> Client::acquire(LeaseRequest lease, Wait wait, const Canceller* canceller) {
  std::vector<LeaseRequest> leases;
  leases.push_back(std::move(lease));
  return std::move(acquire_each(std::move(leases), wait, canceller).front().generation);
}

std::vector<LeaseResult> Client::acquire_each(std::vector<LeaseRequest> leases, Wait wait,
                                              const Canceller* canceller) {
  std::vector<LeaseResult> results;
  results.reserve(leases.size());
  for (const LeaseRequest& lease : leases)
    results.push_back({static_cast<uint32_t>(results.size()), lease.name, 0});
  size_t undecided = leases.size();
  const auto on_results = [&](std::span<LeaseResult> decided) {
    for (LeaseResult& result : decided)
      results[result.index].generation = std::move(result.generation);
    undecided -= decided.size();
  };
  const Expected<> finished = connection_->use(canceller, [&](Turn& turn) {
    return finish(turn, turn->acquire(std::move(leases), wait, on_results), undecided, wait);
  });
  if (finished) return results;
  for (LeaseResult& result : results) {
    if (!result.generation || *result.generation != 0) continue;
    result.generation = tl::make_unexpected(finished.error());
    result.generation.error().lease = result.name;
  }
  return results;
}

Expected<std::vector<uint64_t>> Client::acquire_all(std::vector<LeaseRequest> leases, Wait wait,
                                                    const Canceller* canceller) {
  size_t undecided = leases.size();
  Expected<std::vector<uint64_t>> generations(tl::in_place, leases.size());
  const auto on_results = [&](std::span<LeaseResult> results) {
    undecided -= results.size();
    for (const auto& [index, name, generation] : results) {
      if (!generations) break;
      if (!generation) generations = tl::make_unexpected(naming_lease(generation.error()));
      if (generation) (*generations)[index] = *generation;
    }
  };
  return connection_->use(canceller, [&](Turn& turn) {
    return finish(turn, turn->acquire_all(std::move(leases), wait, on_results), undecided, wait)
        .and_then([&] { return std::move(generations); });
  });
}

// A canceller that is already used must not keep leases held, so it only ends the wait.
Expected<> Client::release(std::vector<std::string> leases, Writes writes,
                           const Canceller* canceller) {
  return connection_->use(nullptr, [&](Turn& turn) {
    turn.heed(canceller);
    return turn.await<void>(
        [&](auto done) { return turn->release(std::move(leases), writes, done); });
  });
}

Expected<> Client::offer(std::vector<std::string> leases, const Canceller* canceller) {
  return connection_->use(nullptr, [&](Turn& turn) {
    turn.heed(canceller);
    return turn.await<void>([&](auto done) { return turn->offer(std::move(leases), done); });
  });
}

Expected<Status> Client::status(std::vector<std::string> leases, const Canceller* canceller) {
  return connection_->use(canceller, [&](Turn& turn) {
    return turn.await<Status>([&](auto done) { return turn->status(std::move(leases), done); });
  });
}

Expected<std::vector<Status::Lease>> Client::who_holds(std::vector<std::string> leases,
                                                       const Canceller* canceller) {
  return check_count(leases.size())
      .and_then([&] { return status(std::move(leases), canceller); })
      .and_then([](Status&& status) -> Expected<std::vector<Status::Lease>> {
        if (status.problem.empty()) return std::move(status.leases);
        Error error{ErrorCode::kUnavailable, std::move(status.problem)};
        for (uint32_t disk = 0; disk < status.disks.size(); ++disk) {
          if (status.disks[disk].state != "ok") error.disks.push_back(disk);
        }
        return tl::make_unexpected(std::move(error));
      });
}

Expected<> Client::leave() {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->leave(done); });
  });
}

Expected<> Client::repair_disk(uint32_t disk) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->repair_disk(disk, done); }, kWaitForever);
  });
}

}  // namespace tenure
