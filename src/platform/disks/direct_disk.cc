#include "platform/disks/direct_disk.h"

#include <asio/post.hpp>

#include "platform/disks/request_limits.h"

namespace tenure {
namespace {

using Turn = IoThreads::Turn;

constexpr Duration kReopenAfter = 20ms;
constexpr Duration kRetryOpenAfter = 250ms;
constexpr Duration kOpenBesideAfter = 1s;
constexpr size_t kMostOpenings = 4;

}  // namespace

DirectDisk::DirectDisk(EventLoop& loop, std::string path, const DiskOptions& options)
    : loop_(loop),
      path_(std::move(path)),
      options_(options),
      reopen_(loop.io(), [this] { open(); }),
      threads_(loop.io(), kThreads) {
  open();
}

void DirectDisk::read(SectorNo first, uint32_t count, std::function<void(Result<Buffer>)> done) {
  const Result<> allowed = check(first, count * kSectorBytes);
  const auto bytes = loop_.buffers().take(allowed ? count * kSectorBytes : 0);
  Done filled = [bytes, done = std::move(done)](Result<> result) {
    done(result.map([&] { return Buffer(bytes); }));
  };
  if (!allowed) return fail_later(std::move(filled), allowed.error());
  submit({.done = std::move(filled)},
         [first, bytes](const Slots& slots) { return slots.read(first, *bytes); });
}

void DirectDisk::write(SectorNo first, Buffer data, std::function<void(Result<>)> done) {
  if (const Result<> allowed = check(first, data ? data->size() : 0); !allowed) {
    return fail_later(std::move(done), allowed.error());
  }
  submit({.write = true, .done = std::move(done)},
         [first, data = std::move(data)](const Slots& slots) { return slots.write(first, *data); });
}

Result<> DirectDisk::check(SectorNo first, size_t bytes) const {
  return slots_ ? check_request(first, bytes, size()) : failure("{}", error_);
}

void DirectDisk::submit(Request request, std::function<IoResult(const Slots&)> transfer) {
  const uint64_t number = ++last_request_;
  request.ticket =
      threads_.run(request.write ? Turn::kFirst : Turn::kLater,
                   [this, number, slots = slots_, transfer = std::move(transfer)] {
                     return [this, number, result = transfer(*slots)] { finish(number, result); };
                   });
  requests_.emplace_hint(requests_.end(), number, std::move(request));
}

void DirectDisk::finish(uint64_t number, const IoResult& result) {
  const auto request = requests_.extract(number);
  if (!result && !result.error().answered && number > opened_after_)
    disconnect(result.error().message);
  if (!result && result.error().path_broke && number > break_logged_after_) {
    break_logged_after_ = last_request_;
    loop_.log(LogLevel::kInfo, path_ + ": " + result.error().message);
  }
  if (!request) return;
  const auto& [write, done, ticket, doom] = request.mapped();
  if (!doom.empty()) return done(failure("{}", doom));
  done(result.map_error([](const IoError& error) { return error.message; }));
}

void DirectDisk::fail_later(Done done, const std::string& reason) {
  asio::post(loop_.io(),
             lifetime_.guard([done = std::move(done), reason] { done(failure("{}", reason)); }));
}

// The kernel cannot be made to drop a request. That is harmless for a read, whose thread keeps the
// buffer, but a write is still ours to send until the kernel gives it back.
void DirectDisk::let_go(const std::string& reason) {
  for (auto it = requests_.begin(); it != requests_.end();) {
    Request& request = it->second;
    if (threads_.withdraw(request.ticket) || !request.write) {
      fail_later(std::move(request.done), reason);
      it = requests_.erase(it);
    } else {
      ++it;
    }
  }
}

// Opening reads the disk. Multipath may send that read down a silent path, and then avoids that
// path, so a daemon that must renew soon tries again beside it.
void DirectDisk::open() {
  if (slots_ || openings_ == kMostOpenings) return;
  ++openings_;
  if (options_.tend_paths) reopen_.set(loop_.now() + kOpenBesideAfter);
  threads_.run(Turn::kFirst, [this, path = path_, options = options_] {
    auto opened =
        DirectFile::open(path, options)
            .and_then([&](DirectFile file) {
              return Slots::open(std::move(file), options.least_sector_bytes);
            })
            .map([](Slots slots) { return std::make_shared<const Slots>(std::move(slots)); });
    return [this, opened = std::move(opened)]() mutable { on_open(std::move(opened)); };
  });
}

void DirectDisk::on_open(Result<std::shared_ptr<const Slots>> opened) {
  --openings_;
  if (slots_) return close(std::move(opened).value_or(nullptr));
  if (!opened) {
    error_ = opened.error();
    return reopen_.set(loop_.now() + kRetryOpenAfter);
  }
  slots_ = std::move(*opened);
  ++connections_;
  opened_after_ = last_request_;
  error_.clear();
  if (options_.tend_paths && !slots_->file().device().empty()) {
    keeper_.emplace(loop_, threads_, slots_->file().device(), [this] { return is_stuck(); });
    guard_.emplace(loop_, threads_, slots_->file().device(), [this] {
      const std::string reason = "a path now leads to another LUN, which may have been written to";
      if (slots_) loop_.log(LogLevel::kError, path_ + ": " + reason);
      disconnect(reason);
    });
  }
  if (listener_) listener_();
}

// Closing can block too.
void DirectDisk::close(std::shared_ptr<const Slots> slots) {
  threads_.run(Turn::kFirst, [closing = std::move(slots)] { return nullptr; });
}

Result<size_t> DirectDisk::queue_depth() const {
  return options_.queues ? options_.queues->depth() : 0;
}

bool DirectDisk::is_stuck() {
  const uint64_t old = std::exchange(last_request_when_asked_, last_request_);
  return !slots_ || (!requests_.empty() && requests_.begin()->first <= old);
}

void DirectDisk::disconnect(const std::string& reason) {
  if (!slots_) return;
  error_ = reason;
  let_go(reason);
  for (auto& [number, request] : requests_) request.doom = reason;
  close(std::move(slots_));
  reopen_.set(loop_.now() + kReopenAfter);
  if (listener_) listener_();
}

}  // namespace tenure
