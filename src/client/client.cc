#include "tenure/client.h"

#include "client/batches.h"
#include "client/core.h"
#include "client/shared_connection.h"

namespace tenure {
namespace {

using Turn = SharedConnection::Turn;

Expected<std::vector<Status::Lease>> leases_in(Status status) {
  if (status.problem.empty()) return std::move(status.leases);
  Error error{ErrorCode::kUnavailable, std::move(status.problem)};
  for (uint32_t disk = 0; disk < status.disks.size(); ++disk) {
    const std::string& state = status.disks[disk].state;
    if (state != "ok" && state != "absent") error.disks.push_back(disk);
  }
  return tl::make_unexpected(std::move(error));
}

}  // namespace

Expected<Client> Client::connect(const std::string& socket_path) {
  const NoThreadCancel whole;
  return AsyncClient::connect(socket_path).map([](AsyncClient&& connection) {
    return Client(std::move(connection));
  });
}

Client::Client(AsyncClient connection)
    : connection_(std::make_shared<SharedConnection>(std::move(connection))) {}
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&& other) noexcept {
  const NoThreadCancel whole;
  connection_ = std::move(other.connection_);
  return *this;
}
Client::~Client() {
  const NoThreadCancel whole;
  if (connection_) connection_->linger();
  connection_.reset();
}

Expected<uint64_t> Client::acquire(const LeaseRequest& lease, Wait wait,
                                   const Canceller* canceller) {
  return acquire_each({lease}, wait, canceller).at(0);
}

Grants Client::acquire_each(const std::vector<LeaseRequest>& leases, Wait wait,
                            const Canceller* canceller) {
  return batches::acquire_each(*this, wire::Packed(leases), wait, canceller);
}

Expected<std::vector<uint64_t>> Client::acquire_all(const std::vector<LeaseRequest>& leases,
                                                    Wait wait, const Canceller* canceller) {
  return batches::acquire_all(*this, wire::Packed(leases), wait, canceller);
}

Expected<> Client::release(const std::vector<std::string>& leases, Writes writes,
                           const Canceller* canceller) {
  return batches::release(*this, {views_of(leases)}, writes, Ends::kOfferFirst, canceller);
}

Expected<> Client::release(const std::vector<std::string>& leases, const Generations& generations,
                           Writes writes, const Canceller* canceller) {
  return batches::release(*this, {views_of(leases), generations}, writes, Ends::kGrantFirst,
                          canceller);
}

Expected<> Client::close_offers(const std::vector<std::string>& leases,
                                const Canceller* canceller) {
  return batches::release(*this, {views_of(leases)}, Writes::kEnded, Ends::kOfferOnly, canceller);
}

Expected<> Client::close_offers(const std::vector<std::string>& leases,
                                const Generations& generations, const Canceller* canceller) {
  return batches::release(*this, {views_of(leases), generations}, Writes::kEnded, Ends::kOfferOnly,
                          canceller);
}

Expected<> Client::offer(const std::vector<std::string>& leases, const Canceller* canceller) {
  return batches::offer(*this, {views_of(leases)}, canceller);
}

Expected<> Client::offer(const std::vector<std::string>& leases, const Generations& generations,
                         const Canceller* canceller) {
  return batches::offer(*this, {views_of(leases), generations}, canceller);
}

Expected<Status> Client::status(std::vector<std::string> leases, const Canceller* canceller) {
  return connection_->use(canceller, [&](Turn& turn) {
    return turn.await<Status>([&](auto done) { return turn->status(std::move(leases), done); });
  });
}

Expected<std::vector<Status::Lease>> Client::who_holds(std::vector<std::string> leases,
                                                       const Canceller* canceller) {
  const auto ask = [&](Turn& turn) {
    return turn.await<Status>([&](auto done) { return turn->who_holds(std::move(leases), done); });
  };
  return check_count(leases.size())
      .and_then([&] { return connection_->use(canceller, ask); })
      .and_then(leases_in);
}

Expected<std::vector<Status::Lease>> Client::who_holds_images(std::vector<std::string> paths,
                                                              const Canceller* canceller) {
  const auto ask = [&](Turn& turn) {
    return turn.await<Status>(
        [&](auto done) { return turn->status_of_images(std::move(paths), done); });
  };
  return connection_->use(canceller, ask).and_then(leases_in);
}

Expected<> Client::leave() {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->leave(done); });
  });
}

Expected<> Client::set_cordon(const std::string& host, bool cordoned) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->set_cordon(host, cordoned, done); },
                            kWaitForever);
  });
}

Expected<> Client::fence(const std::string& host) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->fence(host, done); }, kWaitForever);
  });
}

Expected<> Client::fence_for_certain(const std::string& host, bool gives_order) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>(
        [&](auto done) { return turn->fence_for_certain(host, gives_order, done); }, kWaitForever);
  });
}

Expected<> Client::limit_timers(std::chrono::milliseconds ride_out) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->limit_timers(ride_out, done); },
                            kWaitForever);
  });
}

Expected<> Client::set_timers(std::chrono::milliseconds ride_out) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->set_timers(ride_out, done); },
                            kWaitForever);
  });
}

Expected<> Client::declare_disk_gone(uint32_t disk) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->declare_disk_gone(disk, done); },
                            kWaitForever);
  });
}

Expected<> Client::remove_disk(uint32_t disk, bool keep_out) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->remove_disk(disk, keep_out, done); },
                            kWaitForever);
  });
}

Expected<> Client::add_disk(uint32_t disk) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->add_disk(disk, done); }, kWaitForever);
  });
}

Expected<> Client::change_disks(const std::vector<uint32_t>& leaving,
                                const std::vector<std::string>& joining, bool vacated) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>(
        [&](auto done) { return turn->change_disks(leaving, joining, vacated, done); },
        kWaitForever);
  });
}

Expected<> Client::repair_disk(uint32_t disk) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->repair_disk(disk, done); }, kWaitForever);
  });
}

Expected<> Client::repair_vacated_disk(uint32_t disk) {
  return connection_->use(nullptr, [&](Turn& turn) {
    return turn.await<void>([&](auto done) { return turn->repair_vacated_disk(disk, done); },
                            kWaitForever);
  });
}

}  // namespace tenure
