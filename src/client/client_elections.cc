#include <thread>

#include "client/core.h"
#include "client/lease_time.h"
#include "client/shared_connection.h"
#include "tenure/client.h"

namespace tenure {

Expected<uint64_t> Client::campaign(std::string election, std::string value, Wait wait,
                                    const Canceller* canceller) {
  return campaign({.name = std::move(election), .value = std::move(value)}, wait, canceller);
}

Expected<uint64_t> Client::campaign(const LeaseRequest& election, Wait wait,
                                    const Canceller* canceller) {
  return check_election(election.name, election.shared).and_then([&] {
    return acquire(election, wait, canceller);
  });
}

Expected<> Client::publish(std::string election, uint64_t term, std::string value,
                           const Canceller* canceller) {
  return connection_->use(canceller, [&](SharedConnection::Turn& turn) {
    return turn.await<void>([&](auto done) {
      return turn->publish(std::move(election), term, std::move(value), done);
    });
  });
}

Expected<> Client::publish(std::string election, std::string value, const Canceller* canceller) {
  return connection_->use(canceller, [&](SharedConnection::Turn& turn) {
    return turn.await<void>(
        [&](auto done) { return turn->publish(std::move(election), std::move(value), done); });
  });
}

// A wait can be shorter than the host's first look at the disks, so that look is finished.
Expected<Leader> Client::watch(std::string election, const Leader& seen, Wait wait,
                               const Canceller* canceller) {
  constexpr Wait kLongestLook = std::chrono::seconds(12);
  return connection_->use(canceller, [&](SharedConnection::Turn& turn) {
    const auto ask = [&](bool once, Wait limit) {
      AsyncClient::RequestId request = 0;
      const auto start = [&](auto done) {
        return turn.core().watch(election, seen, once, done).map([&](auto id) { request = id; });
      };
      Expected<Leader> leader = turn.await<Leader>(start, limit);
      turn->abandon(request);
      return leader;
    };
    if (wait > kNoWait) {
      Expected<Leader> leader = ask(/*once=*/false, std::min(wait, kWaitForever));
      if (leader || leader.error().code != ErrorCode::kTimeout) return leader;
    }
    return ask(/*once=*/true, kLongestLook);
  });
}

Expected<> Client::resign(std::string election, const Canceller* canceller) {
  return release({std::move(election)}, Writes::kEnded, canceller);
}

Expected<> Client::resign(std::string election, uint64_t term, Writes writes,
                          const Canceller* canceller) {
  return release({std::move(election)}, {term}, writes, canceller);
}

// A claimant may be leading already, and a claim nearly always ends within a few milliseconds.
Expected<Leader> Client::leader(std::string election, const Canceller* canceller) {
  constexpr Wait kPatience = std::chrono::seconds(3);
  constexpr Wait kLongestRest = std::chrono::milliseconds(100);
  Wait rest = std::chrono::milliseconds(1);
  for (const Wait began = lease_time();; rest = std::min(2 * rest, kLongestRest)) {
    Expected<std::vector<Status::Lease>> leases = who_holds({election}, canceller);
    if (!leases) return tl::make_unexpected(std::move(leases.error()));
    Status::Lease& lease = leases->at(0);
    if (lease.holder || lease.claimants.empty()) return std::move(lease.holder);
    if (lease_time() - began > kPatience) {
      return tl::make_unexpected(Error{
          ErrorCode::kUnavailable, "a host has claimed the election, and has not said if it won",
          std::move(lease.claimants.front()), std::move(election)});
    }
    std::this_thread::sleep_for(rest);
  }
}

}  // namespace tenure
