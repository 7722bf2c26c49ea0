#include "tenure/async_client.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "client/acquires.h"
#include "client/clock.h"
#include "client/errors.h"

namespace tenure {
namespace {

using std::chrono::microseconds;

uint64_t on_wire(microseconds wait) { return std::max(wait, kNoWait).count(); }

}  // namespace

class AsyncClient::Impl {
 public:
  ~Impl() {
    // A forked child's copy must not speak for its parent.
    if (getpid() == opened_by) acquires.abandon_all();
  }

  // For requests that Done answers.
  template <typename Message>
  Expected<> call(Message message, OnDone done) {
    const auto on_answer = [done = std::move(done)](const Expected<wire::Done>& answer) {
      done(answer.map([](auto&) {}));
    };
    return conversation.ask<wire::Done>(std::move(message), on_answer).map([](auto) {});
  }

  pid_t opened_by = getpid();
  Conversation conversation;
  Holdings holdings;
  Acquires acquires{conversation, holdings};
};

std::string default_socket_path() {
  const char* path = std::getenv("TENURE_SOCKET");
  return path != nullptr && *path != '\0' ? path : "/run/tenure/tenured.sock";
}

Expected<AsyncClient> AsyncClient::connect(const std::string& socket_path) {
  auto impl = std::make_unique<Impl>();
  const Result<> opened = impl->conversation.open(socket_path);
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
  if (impl_->conversation.is_open(request)) impl_->conversation.tell(wire::Cancel{request});
}

void AsyncClient::abandon(RequestId request) {
  if (!impl_->acquires.abandon(request)) cancel(request);
  impl_->conversation.close(request);
}

Expected<AsyncClient::RequestId> AsyncClient::acquire(std::vector<LeaseRequest> leases,
                                                      microseconds wait, OnResults on_results) {
  return impl_->acquires.start({0, std::move(leases), on_wire(wait)}, std::move(on_results));
}

Expected<AsyncClient::RequestId> AsyncClient::acquire_all(std::vector<LeaseRequest> leases,
                                                          microseconds wait, OnResults on_results) {
  return impl_->acquires.start(
      {.leases = std::move(leases), .wait_us = on_wire(wait), .together = true},
      std::move(on_results));
}

Expected<> AsyncClient::release(std::vector<std::string> leases, Writes writes, OnDone done) {
  return impl_->holdings.release(std::move(leases), writes).and_then([&](wire::Release&& request) {
    return impl_->call(std::move(request), std::move(done));
  });
}

Expected<> AsyncClient::offer(std::vector<std::string> leases, OnDone done) {
  return impl_->holdings.offer(std::move(leases)).and_then([&](wire::Offer&& request) {
    return impl_->call(std::move(request), std::move(done));
  });
}

std::vector<std::string> AsyncClient::held() const { return impl_->holdings.held(); }
microseconds AsyncClient::time_left() const { return impl_->holdings.time_left(); }

Expected<> AsyncClient::refresh(OnDone done) {
  const auto on_answer = [&holdings = impl_->holdings, asked = boot_time(),
                          done = std::move(done)](const Expected<wire::Confirmed>& answer) {
    done(answer.map([&](auto& confirmed) { holdings.note_expiry(asked, confirmed.valid_us); }));
  };
  return impl_->conversation.ask<wire::Confirmed>(wire::Confirm{}, on_answer).map([](auto) {});
}

Expected<> AsyncClient::status(std::vector<std::string> leases, OnStatus done) {
  if (auto counted = check_count(leases.size(), 0); !counted) return counted;
  const auto on_answer = [done = std::move(done)](Expected<wire::StatusReply> answer) {
    done(std::move(answer).map([](wire::StatusReply&& reply) { return std::move(reply.status); }));
  };
  return impl_->conversation
      .ask<wire::StatusReply>(wire::AskStatus{0, std::move(leases)}, on_answer)
      .map([](auto) {});
}

Expected<> AsyncClient::leave(OnDone done) { return impl_->call(wire::Leave{}, std::move(done)); }

Expected<> AsyncClient::repair_disk(uint32_t disk, OnDone done) {
  return impl_->call(wire::RepairDisk{0, disk}, std::move(done));
}

}  // namespace tenure
