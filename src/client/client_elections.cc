#include "client/shared_connection.h"
#include "tenure/client.h"

namespace tenure {

Expected<uint64_t> Client::campaign(std::string election, std::string value, Wait wait,
                                    const Canceller* canceller) {
  return acquire({.name = std::move(election),
                  .image_disks = std::vector<uint32_t>(),
                  .value = std::move(value)},
                 wait, canceller);
}

Expected<> Client::publish(std::string election, std::string value, const Canceller* canceller) {
  return connection_->use(canceller, [&](SharedConnection::Turn& turn) {
    return turn.await<void>(
        [&](auto done) { return turn->publish(std::move(election), std::move(value), done); });
  });
}

Expected<Leader> Client::watch(std::string election, const Leader& seen, Wait wait,
                               const Canceller* canceller) {
  return connection_->use(canceller, [&](SharedConnection::Turn& turn) {
    AsyncClient::RequestId request = 0;
    const auto start = [&](auto done) {
      return turn->watch(std::move(election), seen, done).map([&](auto id) { request = id; });
    };
    Expected<Leader> leader = turn.await<Leader>(start, std::clamp(wait, kNoWait, kWaitForever));
    turn->abandon(request);
    if (!leader && leader.error().code == ErrorCode::kTimeout)
      leader.error().message = "the leader has not changed";
    return leader;
  });
}

Expected<> Client::resign(std::string election, const Canceller* canceller) {
  return release({std::move(election)}, Writes::kEnded, canceller);
}

Expected<Leader> Client::leader(std::string election, const Canceller* canceller) {
  return who_holds({std::move(election)}, canceller).map([](std::vector<Status::Lease>&& leases) {
    return std::move(leases.at(0).holder);
  });
}

}  // namespace tenure
