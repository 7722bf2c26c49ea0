#include "tenure/async_client.h"

#include <cstdlib>

#include "client/core.h"
#include "client/distinct_names.h"
#include "client/errors.h"
#include "client/lease_time.h"
#include "client/locations.h"

namespace tenure {
namespace {

using std::chrono::microseconds;

Expected<wire::Id> start(Acquires& acquires, const std::vector<LeaseRequest>& leases,
                         microseconds wait, bool together, AsyncClient::OnResults on_results) {
  const auto list = std::make_shared<const wire::Packed>(leases);
  auto on_decisions = [list, on_results = std::move(on_results)](std::span<wire::Decision> some) {
    std::vector<LeaseResult> results;
    results.reserve(some.size());
    for (auto& [index, generation, error] : some) {
      LeaseResult& result = results.emplace_back();
      result.index = index;
      result.name = list->name(index);
      result.generation = generation;
      if (error) result.generation = tl::make_unexpected(std::move(*error));
    }
    on_results(results);
  };
  return acquires.start(list, wait, together, kAnyCaller, std::move(on_decisions));
}

Expected<> ask_status(Conversation& conversation, const Lookups& lookups,
                      std::vector<std::string> asked, bool only_images, bool only_holders,
                      AsyncClient::OnStatus done) {
  if (auto counted = check_count(asked.size(), 0); !counted) return counted;
  const DistinctNames distinct(std::move(asked));
  const std::vector<std::string>& names = distinct.names();
  const auto on_answer = [distinct, done = std::move(done)](Expected<wire::StatusReply> answer) {
    done(std::move(answer).map(
        [&](wire::StatusReply&& reply) { return distinct.spread(std::move(reply.status)); }));
  };
  const auto locate = [&] { return only_images ? locate_paths(names) : locate_names(names); };
  wire::AskStatus request{0, names, lookups.run(locate), only_images, 0, only_holders};
  return conversation.ask<wire::StatusReply>(std::move(request), on_answer).map([](auto) {});
}

}  // namespace

std::string default_socket_path() {
  const char* path = std::getenv("TENURE_SOCKET");
  return path != nullptr && *path != '\0' ? path : "/run/tenure/tenured.sock";
}

Expected<AsyncClient> AsyncClient::connect(const std::string& socket_path) {
  auto impl = std::make_unique<Impl>();
  const Result<> opened = impl->conversation.open(socket_path, [&core = *impl] {
    return core.holdings.holds_any() || core.acquires.confirming();
  });
  if (!opened) return fail(ErrorCode::kDisconnected, "{}", opened.error());
  return AsyncClient(std::move(impl));
}

AsyncClient::AsyncClient(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
AsyncClient::AsyncClient(AsyncClient&&) noexcept = default;
AsyncClient& AsyncClient::operator=(AsyncClient&&) noexcept = default;
AsyncClient::~AsyncClient() = default;

int AsyncClient::fd() const { return impl_->conversation.fd(); }
Expected<> AsyncClient::dispatch() { return impl_->conversation.dispatch(); }

void AsyncClient::cancel(RequestId request) {
  if (!impl_->acquires.cancel(request) && impl_->conversation.is_open(request))
    impl_->conversation.tell(wire::Cancel{request});
}

void AsyncClient::abandon(RequestId request) {
  if (!impl_->acquires.abandon(request)) cancel(request);
  impl_->conversation.close(request);
}

Expected<AsyncClient::RequestId> AsyncClient::acquire(const std::vector<LeaseRequest>& leases,
                                                      microseconds wait, OnResults on_results) {
  return start(impl_->acquires, leases, wait, false, std::move(on_results));
}

Expected<AsyncClient::RequestId> AsyncClient::acquire_all(const std::vector<LeaseRequest>& leases,
                                                          microseconds wait, OnResults on_results) {
  return start(impl_->acquires, leases, wait, true, std::move(on_results));
}

Expected<> AsyncClient::release(const std::vector<std::string>& leases, Writes writes,
                                OnDone done) {
  return impl_->release({views_of(leases)}, writes, Ends::kOfferFirst, std::move(done));
}

Expected<> AsyncClient::release(const std::vector<std::string>& leases,
                                const Generations& generations, Writes writes, OnDone done) {
  return impl_->release({views_of(leases), generations}, writes, Ends::kGrantFirst,
                        std::move(done));
}

Expected<> AsyncClient::close_offers(const std::vector<std::string>& leases,
                                     const Generations& generations, OnDone done) {
  return impl_->release({views_of(leases), generations}, Writes::kEnded, Ends::kOfferOnly,
                        std::move(done));
}

Expected<> AsyncClient::offer(const std::vector<std::string>& leases, OnDone done) {
  return impl_->offer({views_of(leases)}, std::move(done));
}

Expected<> AsyncClient::offer(const std::vector<std::string>& leases,
                              const Generations& generations, OnDone done) {
  return impl_->offer({views_of(leases), generations}, std::move(done));
}

Expected<AsyncClient::RequestId> AsyncClient::campaign(const LeaseRequest& election,
                                                       microseconds wait, OnTerm on_term) {
  auto on_result = [on_term = std::move(on_term)](std::span<LeaseResult> one) {
    on_term(std::move(one.front().generation));
  };
  return check_election(election.name, election.shared).and_then([&] {
    return acquire({election}, wait, on_result);
  });
}

Expected<> AsyncClient::publish(std::string lease, std::string value, OnDone done) {
  return impl_->call(wire::Publish{0, std::move(lease), std::move(value)}, std::move(done));
}

Expected<> AsyncClient::publish(std::string lease, uint64_t generation, std::string value,
                                OnDone done) {
  return impl_->holdings.check_held(lease, generation).and_then([&] {
    return publish(std::move(lease), std::move(value), std::move(done));
  });
}

Expected<AsyncClient::RequestId> AsyncClient::watch(std::string election, const Leader& seen,
                                                    OnLeader changed) {
  return impl_->watch(std::move(election), seen, /*once=*/false, std::move(changed));
}

std::vector<std::string> AsyncClient::held() const { return impl_->holdings.held(); }
microseconds AsyncClient::time_left() const { return impl_->holdings.time_left(); }

Expected<> AsyncClient::refresh(OnDone done) {
  const auto on_answer = [&holdings = impl_->holdings, asked = lease_time(),
                          done = std::move(done)](const Expected<wire::Confirmed>& answer) {
    done(answer.map([&](auto& confirmed) { holdings.note_expiry(asked, confirmed.valid_us); }));
  };
  return impl_->conversation.ask<wire::Confirmed>(wire::Confirm{}, on_answer).map([](auto) {});
}

Expected<> AsyncClient::status(std::vector<std::string> leases, OnStatus done) {
  return ask_status(impl_->conversation, impl_->lookups, std::move(leases), false, false,
                    std::move(done));
}

Expected<> AsyncClient::who_holds(std::vector<std::string> leases, OnStatus done) {
  return ask_status(impl_->conversation, impl_->lookups, std::move(leases), false, true,
                    std::move(done));
}

Expected<> AsyncClient::status_of_images(std::vector<std::string> paths, OnStatus done) {
  return check_count(paths.size()).and_then([&] {
    return ask_status(impl_->conversation, impl_->lookups, std::move(paths), true, true,
                      std::move(done));
  });
}

Expected<> AsyncClient::leave(OnDone done) { return impl_->call(wire::Leave{}, std::move(done)); }

Expected<> AsyncClient::set_cordon(std::string host, bool cordoned, OnDone done) {
  return impl_->call(wire::Cordon{0, std::move(host), cordoned}, std::move(done));
}

Expected<> AsyncClient::record_rescue(LostLease guest, bool runs, OnDone done) {
  return impl_->call(wire::RecordRescue{0, std::move(guest), runs}, std::move(done));
}

Expected<> AsyncClient::fence(std::string host, OnDone done) {
  return impl_->call(wire::Fence{0, std::move(host)}, std::move(done));
}

static uint32_t on_the_wire(std::chrono::milliseconds time) {
  return static_cast<uint32_t>(std::clamp<int64_t>(time.count(), 0, UINT32_MAX));
}

Expected<> AsyncClient::set_timers(std::chrono::milliseconds ride_out, OnDone done) {
  return impl_->call(wire::SetTimers{0, on_the_wire(ride_out)}, std::move(done));
}

Expected<> AsyncClient::fence_for_certain(std::string host, bool gives_order, OnDone done) {
  return impl_->call(wire::FenceForCertain{0, std::move(host), gives_order}, std::move(done));
}

Expected<> AsyncClient::limit_timers(std::chrono::milliseconds ride_out, OnDone done) {
  return impl_->call(wire::LimitTimers{0, on_the_wire(ride_out)}, std::move(done));
}

Expected<> AsyncClient::declare_disk_gone(uint32_t disk, OnDone done) {
  return impl_->call(wire::DeclareDiskGone{0, disk}, std::move(done));
}

Expected<> AsyncClient::remove_disk(uint32_t disk, bool keep_out, OnDone done) {
  return impl_->call(wire::ChangeVote{.disk = disk, .keep_out = keep_out}, std::move(done));
}

Expected<> AsyncClient::add_disk(uint32_t disk, OnDone done) {
  return impl_->call(wire::ChangeVote{.disk = disk, .votes = true}, std::move(done));
}

Expected<> AsyncClient::change_disks(std::vector<uint32_t> leaving,
                                     std::vector<std::string> joining, bool vacated, OnDone done) {
  return impl_->call(wire::ChangeDisks{0, std::move(leaving), std::move(joining), vacated},
                     std::move(done));
}

Expected<> AsyncClient::repair_disk(uint32_t disk, OnDone done) {
  return impl_->call(wire::RepairDisk{0, disk}, std::move(done));
}

Expected<> AsyncClient::repair_vacated_disk(uint32_t disk, OnDone done) {
  return impl_->call(wire::RepairDisk{.disk = disk, .vacated = true}, std::move(done));
}

}  // namespace tenure
