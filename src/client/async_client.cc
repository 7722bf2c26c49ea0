#include "tenure/async_client.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <map>
#include <unordered_set>

#include "client/channel.h"
#include "wire/mark.h"

namespace tenure {
namespace {

using std::chrono::microseconds;

// Counts time spent suspended too.
microseconds boot_time() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + microseconds(now.tv_nsec / 1000);
}

tl::unexpected<Error> fail(ErrorCode code, std::string message) {
  return tl::make_unexpected(Error{code, std::move(message)});
}

Expected<> check_count(size_t leases, size_t least) {
  if (leases >= least && leases <= wire::kMaxLeasesPerCall) return {};
  return fail(ErrorCode::kRefused, fmt::format("a call takes {} to {} leases, not {}", least,
                                               wire::kMaxLeasesPerCall, leases));
}

bool is_grant(const wire::Decision& decision) { return !decision.error; }

}  // namespace

class AsyncClient::Impl {
 public:
  ~Impl() {
    // A forked child's copy must not speak for its parent.
    if (acquires_.empty() || getpid() != opened_by_) return;
    send(wire::Abandon{{held_.begin(), held_.end()}});
  }

  Result<> open(const std::string& path) {
    return wire::mark_this_process().and_then([&] { return channel_.open(path); }).and_then([&] {
      return channel_.send(wire::Hello{wire::kVersion});
    });
  }

  int fd() const { return channel_.fd(); }

  Expected<> dispatch() {
    while (!broken_) {
      auto reply = channel_.receive();
      if (reply && !*reply) return {};
      const Result<> handled = reply.and_then([&](std::optional<wire::Reply>& some) {
        return std::visit([&](auto& message) { return handle(message); }, *some);
      });
      if (!handled) break_off({ErrorCode::kDisconnected, handled.error()});
    }
    return tl::make_unexpected(*broken_);
  }

  Expected<RequestId> acquire(std::vector<LeaseRequest> leases, microseconds wait,
                              OnResults on_results) {
    const wire::Id id = ++last_id_;
    const size_t count = leases.size();
    const microseconds asked = boot_time();
    const uint64_t wait_us = std::max(wait, kNoWait).count();
    wire::Request request = wire::Acquire{id, std::move(leases), wait_us};
    return check_count(count, 1).and_then([&] { return send(request); }).map([&] {
      acquires_[id] = {std::move(std::get<wire::Acquire>(request).leases), std::vector<bool>(count),
                       count, asked, std::move(on_results)};
      return id;
    });
  }

  void cancel(RequestId request) {
    if (acquires_.contains(request)) send(wire::Cancel{request});
  }

  Expected<> release(std::vector<std::string> leases, Writes writes, OnDone done) {
    if (auto counted = check_count(leases.size(), 1); !counted) return counted;
    // The daemon cannot tell a grant that the caller has from one that is still on its way.
    wire::Release request{.writes_ended = writes == Writes::kEnded};
    for (std::string& lease : leases)
      (offered_.contains(lease) ? request.offers : request.leases).push_back(std::move(lease));
    if (auto held = give_up(request.leases); !held) return held;
    for (const std::string& lease : request.offers) offered_.erase(lease);
    return call(std::move(request), std::move(done));
  }

  Expected<> offer(std::vector<std::string> leases, OnDone done) {
    if (auto counted = check_count(leases.size(), 1); !counted) return counted;
    if (offered_.size() + leases.size() > wire::kMaxOffers) {
      return fail(
          ErrorCode::kRefused,
          fmt::format("a client may have {} offers that it has not released", wire::kMaxOffers));
    }
    if (auto held = give_up(leases); !held) return held;
    offered_.insert(leases.begin(), leases.end());
    return call(wire::Offer{0, std::move(leases)}, std::move(done));
  }

  Expected<> status(std::vector<std::string> leases, OnStatus done) {
    const wire::Id id = ++last_id_;
    return check_count(leases.size(), 0)
        .and_then([&] { return send(wire::AskStatus{id, std::move(leases)}); })
        .map([&] { statuses_[id] = std::move(done); });
  }

  // For requests that Done answers.
  template <typename Message>
  Expected<> call(Message message, OnDone done) {
    const wire::Id id = message.id = ++last_id_;
    return send(std::move(message)).map([&] { calls_[id] = std::move(done); });
  }

 private:
  struct OpenAcquire {
    std::vector<LeaseRequest> leases;
    std::vector<bool> decided;
    size_t undecided = 0;
    microseconds asked;
    OnResults on_results;
  };
  struct Unconfirmed {
    wire::Decisions reply;
    microseconds asked;
  };

  Expected<> give_up(const std::vector<std::string>& leases) {
    for (const std::string& lease : leases) {
      if (held_.contains(lease)) continue;
      return fail(ErrorCode::kRefused, fmt::format("this client does not hold \"{}\"", lease));
    }
    for (const std::string& lease : leases) held_.erase(lease);
    return {};
  }

  Expected<> send(const wire::Request& request) {
    if (broken_) return tl::make_unexpected(*broken_);
    return channel_.send(request).map_error(
        [](const std::string& why) { return Error{ErrorCode::kRefused, why}; });
  }

  static Result<> unasked() { return failure("tenured answered a request that is not open"); }

  static Result<> handle(wire::Goodbye& goodbye) {
    return failure("tenured ended the connection: {}", goodbye.reason);
  }

  Result<> handle(wire::Decisions& reply) {
    const auto open = acquires_.find(reply.id);
    if (open == acquires_.end()) return unasked();
    return deliver_if_fresh(reply, open->second.asked);
  }

  Result<> handle(wire::Confirmed& confirmed) {
    auto entry = unconfirmed_.extract(confirmed.id);
    if (!entry) return unasked();
    auto& [reply, asked] = entry.mapped();
    reply.valid_us = confirmed.valid_us;
    for (wire::Decision& decision : reply.decisions) {
      if (confirmed.valid_us > 0 || !is_grant(decision)) continue;
      decision.error = Error{ErrorCode::kUnavailable, "this host expired after the grant"};
    }
    return deliver_if_fresh(reply, asked);
  }

  Result<> handle(wire::Done& done) {
    if (done.error) return fail_request(done.id, *done.error) ? Result<>() : unasked();
    const auto entry = calls_.extract(done.id);
    if (!entry) return unasked();
    entry.mapped()({});
    return {};
  }

  Result<> handle(wire::StatusReply& reply) {
    const auto entry = statuses_.extract(reply.id);
    if (!entry) return unasked();
    entry.mapped()(std::move(reply.status));
    return {};
  }

  // The reply was written after `asked`, so its grants stand until at least asked + valid_us.
  // Past that, this process may have been frozen while its host expired, so it asks again.
  Result<> deliver_if_fresh(wire::Decisions& reply, microseconds asked) {
    const microseconds now = boot_time();
    const bool fresh = static_cast<uint64_t>((now - asked).count()) < reply.valid_us;
    if (fresh || std::ranges::none_of(reply.decisions, is_grant)) return deliver(reply);
    unconfirmed_[++last_id_] = {std::move(reply), now};
    return channel_.send(wire::Confirm{last_id_});
  }

  Result<> deliver(wire::Decisions& reply) {
    const auto entry = acquires_.find(reply.id);
    if (entry == acquires_.end()) return unasked();
    OpenAcquire& open = entry->second;
    std::vector<LeaseResult> results;
    results.reserve(reply.decisions.size());
    for (auto& [index, generation, error] : reply.decisions) {
      if (index >= open.leases.size() || open.decided[index] || (!error && generation == 0)) break;
      open.decided[index] = true;
      if (!error) offered_.erase(*held_.insert(open.leases[index].name).first);
      results.push_back({index, std::move(open.leases[index].name), generation});
      if (error) results.back().generation = tl::make_unexpected(std::move(*error));
    }
    open.undecided -= results.size();
    if (!results.empty()) open.on_results(results);
    if (open.undecided == 0) acquires_.erase(entry);
    if (results.size() < reply.decisions.size()) return failure("tenured sent a malformed result");
    return {};
  }

  // Returns whether the request was open.
  bool fail_request(wire::Id id, const Error& error) {
    if (const auto call = calls_.extract(id)) {
      call.mapped()(tl::make_unexpected(error));
    } else if (const auto status = statuses_.extract(id)) {
      status.mapped()(tl::make_unexpected(error));
    } else if (const auto open = acquires_.find(id); open != acquires_.end()) {
      wire::Decisions rest{id};
      for (uint32_t index = 0; index < open->second.decided.size(); ++index) {
        if (!open->second.decided[index]) rest.decisions.push_back({index, 0, error});
      }
      deliver(rest);
    } else {
      return false;
    }
    return true;
  }

  void break_off(const Error& error) {
    broken_ = error;
    while (!acquires_.empty()) fail_request(acquires_.begin()->first, error);
    while (!calls_.empty()) fail_request(calls_.begin()->first, error);
    while (!statuses_.empty()) fail_request(statuses_.begin()->first, error);
  }

  pid_t opened_by_ = getpid();
  Channel channel_;
  std::optional<Error> broken_;
  wire::Id last_id_ = 0;
  std::map<wire::Id, OpenAcquire> acquires_;
  std::map<wire::Id, Unconfirmed> unconfirmed_;
  std::map<wire::Id, OnDone> calls_;
  std::map<wire::Id, OnStatus> statuses_;
  std::unordered_set<std::string> held_;
  std::unordered_set<std::string> offered_;
};

std::string default_socket_path() {
  const char* path = std::getenv("TENURE_SOCKET");
  return path != nullptr && *path != '\0' ? path : "/run/tenure/tenured.sock";
}

Expected<AsyncClient> AsyncClient::connect(const std::string& socket_path) {
  auto impl = std::make_unique<Impl>();
  const Result<> opened = impl->open(socket_path);
  if (!opened) return fail(ErrorCode::kDisconnected, opened.error());
  return AsyncClient(std::move(impl));
}

AsyncClient::AsyncClient(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
AsyncClient::AsyncClient(AsyncClient&&) noexcept = default;
AsyncClient& AsyncClient::operator=(AsyncClient&&) noexcept = default;
AsyncClient::~AsyncClient() = default;

int AsyncClient::fd() const { return impl_->fd(); }
Expected<> AsyncClient::dispatch() { return impl_->dispatch(); }
void AsyncClient::cancel(RequestId request) { impl_->cancel(request); }

Expected<AsyncClient::RequestId> AsyncClient::acquire(std::vector<LeaseRequest> leases,
                                                      microseconds wait, OnResults on_results) {
  return impl_->acquire(std::move(leases), wait, std::move(on_results));
}

Expected<> AsyncClient::release(std::vector<std::string> leases, Writes writes, OnDone done) {
  return impl_->release(std::move(leases), writes, std::move(done));
}

Expected<> AsyncClient::offer(std::vector<std::string> leases, OnDone done) {
  return impl_->offer(std::move(leases), std::move(done));
}

Expected<> AsyncClient::status(std::vector<std::string> leases, OnStatus done) {
  return impl_->status(std::move(leases), std::move(done));
}

Expected<> AsyncClient::leave(OnDone done) { return impl_->call(wire::Leave{}, std::move(done)); }

Expected<> AsyncClient::repair_disk(uint32_t disk, OnDone done) {
  return impl_->call(wire::RepairDisk{0, disk}, std::move(done));
}

}  // namespace tenure
