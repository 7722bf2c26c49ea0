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

Expected<> Client::resign(std::string election, const Canceller* canceller) {
  return release({std::move(election)}, Writes::kEnded, canceller);
}

Expected<Leader> Client::leader(std::string election, const Canceller* canceller) {
  return who_holds({std::move(election)}, canceller).map([](std::vector<Status::Lease>&& leases) {
    return std::move(leases.at(0).holder);
  });
}

}  // namespace tenure
