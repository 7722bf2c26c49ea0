#include "sim/world/connection.h"

#include <algorithm>

#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"

namespace tenure::sim {
namespace {

constexpr Duration kFirstProofPatience = 500ms;
constexpr Duration kLongestProofPatience = 2s;

// Nobody reads the scratch sectors, so a write there may land at any time and saves nothing.
bool matters(const Request& request) {
  constexpr Range kScratch = Layout::scratch();
  const bool is_scratch = request.kind == Request::Kind::kWrite &&
                          kScratch.contains(request.first) &&
                          kScratch.contains(request.first + request.count - 1);
  return request.writes() && !is_scratch;
}

// The first sector that both write, with different bytes.
std::optional<SectorNo> first_conflict(const Request& one, const Request& other) {
  const SectorNo end = std::min(one.first + one.count, other.first + other.count);
  for (SectorNo sector = std::max(one.first, other.first); sector < end; ++sector) {
    if (!std::ranges::equal(sector_at(*one.data, sector - one.first),
                            sector_at(*other.data, sector - other.first)))
      return sector;
  }
  return std::nullopt;
}

}  // namespace

void Connection::read(SectorNo first, uint32_t count, ReadDone done) {
  context_.traps.pass(host_, Moment::kReadSent, array_.number());
  send({.kind = Request::Kind::kRead, .first = first, .count = count}, std::move(done));
}

void Connection::write(SectorNo first, Buffer data, WriteDone done) {
  // Faults are aimed at the steps of the protocol, which probes would far outnumber.
  if (data->size() > kSectorBytes || !Layout::scratch().contains(first))
    context_.traps.pass(host_, Moment::kWriteSent, array_.number());
  if (data->size() % kSectorBytes != 0) context_.fail("host {} wrote part of a sector", host_);
  const uint32_t count = data->size() / kSectorBytes;
  send({.kind = Request::Kind::kWrite, .first = first, .count = count, .data = std::move(data)},
       std::move(done));
}

void Connection::write_image(const ImageTag& tag, WriteDone done) {
  send({.kind = Request::Kind::kImageWrite, .tag = &tag}, std::move(done));
}

void Connection::send(Request fields, Done done) {
  if (closed_ || !fits(fields)) return;
  waiting_.emplace_hint(waiting_.end(), ++last_id_, std::move(done));
  if (!connected_) return fail_later(last_id_, 50us, "not connected");

  auto request = std::make_shared<Request>(std::move(fields));
  request->connection = this;
  request->id = last_id_;
  request->host = host_;
  request->session = session_;
  request->label = label_;
  if (request->kind != Request::Kind::kImageWrite) request->diversion = diversion_;
  if (matters(*request)) {
    std::erase_if(writes_, [](const RequestPtr& write) { return write->ended; });
    if (request->kind == Request::Kind::kWrite) {
      check_for_overlap(*request, writes_);
      check_for_overlap(*request, inherited_writes_);
    }
    writes_.push_back(request);
  }
  process_.emit([this, request = std::move(request)]() mutable {
    if (proving_ && !request->proves) return held_.push_back(std::move(request));
    submit(std::move(request));
  });
}

void Connection::submit(RequestPtr request) {
  if (closed_) return;
  request->sent = context_.now();
  request->sending = witnesses_.front().on_send(request->sent);
  trace(*request, "sent");
  array_.submit(std::move(request));
}

// As NbdDisk does, it holds every request back until the array has answered a read.
void Connection::prove() {
  held_.clear();
  proving_ = context_.hostility.proves_connections && connected_;
  ask_for_proof(++proofs_, kFirstProofPatience);
}

void Connection::ask_for_proof(uint64_t proof, Duration patience) {
  const auto is_open = [this, proof] { return proving_ && proofs_ == proof; };
  if (!is_open()) return;
  send({.proves = true}, ReadDone([this, is_open](const Result<Buffer>& read) {
         if (!read || !is_open()) return;
         proving_ = false;
         for (RequestPtr& request : std::exchange(held_, {})) submit(std::move(request));
       }));
  process_.after(
      patience, [=, this] { ask_for_proof(proof, std::min(2 * patience, kLongestProofPatience)); });
}

bool Connection::fits(const Request& request) {
  if (request.count > 0 && request.first + request.count <= size()) return true;
  context_.fail("host {} asked for {} sectors from {}, of a disk with {}", host_, request.count,
                request.first, size());
  return false;
}

// Two copies of a sector may land in either order, however the requests were cut, so they do not
// count.
void Connection::check_for_overlap(const Request& write, const std::vector<RequestPtr>& earlier) {
  for (const RequestPtr& old : earlier) {
    const std::optional<SectorNo> conflict = first_conflict(*old, write);
    if (context_.hostility.moves_disks && old->diversion != write.diversion) continue;
    if (!conflict || array_.may_be_to_the_cache(write)) continue;
    // A frozen process has run ahead, and the old write may end before this one is sent.
    process_.emit([this, old, sector = *conflict] {
      if (old->ended) return;
      context_.fail("host {} wrote sector {} of disk {} while its write of {:.6f} s had not ended",
                    host_, sector, array_.number(), to_seconds(old->sent));
    });
  }
}

// Sectors with no epoch are left out: any host may write those at any time.
void Connection::succeed(const Connection& old) {
  inherited_writes_ = old.inherited_writes_;
  std::ranges::copy_if(old.writes_, std::back_inserter(inherited_writes_), [](const auto& write) {
    return !write->ended && write->sent != Instant() &&
           stamp_of(sector_at(*write->data, 0)).epoch != 0;
  });
  last_landing_ = old.last_landing_;
  newest_landed_was_sent_ = old.newest_landed_was_sent_;
}

bool Connection::has_unended_writes() const {
  return !std::ranges::all_of(writes_, &Request::ended) ||
         !std::ranges::all_of(inherited_writes_, &Request::ended);
}

bool Connection::may_still_send_writes(uint64_t up_to, std::optional<SectorNo> spared) const {
  return std::ranges::any_of(kept_writes(), [&](const RequestPtr& write) {
    if (write->first == spared && write->count == 1) return false;
    return write->id <= up_to;
  });
}

void Connection::note_served(const Request& request) {
  trace(request, "served");
  if (!matters(request)) return;
  last_landing_ = context_.now();
  newest_landed_was_sent_ = std::max(newest_landed_was_sent_, request.sent);
}

void Connection::answer(RequestPtr request, Duration delay) {
  process_.after(delay, [this, request = std::move(request)] {
    if (request->id <= given_up_ || request->refused) return;
    trace(*request, "answered");
    request->ended = true;
    if (context_.now() - request->sent > kSlowAnswer) last_slow_answer_ = context_.now();
    if (request->kind == Request::Kind::kWrite) count_towards_a_drain(*request);
    complete(request->id, request->data);
  });
}

void Connection::refuse(RequestPtr request, Duration delay) {
  trace(*request, "refused");
  request->refused = true;
  // The kernel sends no more of a write that it has given back.
  if (context_.hostility.keeps_writes && request->writes())
    process_.after(delay, [this, request] { abandon(request); });
  fail_later(request->id, delay, "I/O error");
}

void Connection::fail_later(uint64_t id, Duration delay, const char* why) {
  process_.after(delay, [this, id, why] { complete(id, failure("{}", why)); });
}

void Connection::complete(uint64_t id, Result<Buffer> result) {
  auto entry = waiting_.extract(id);
  if (!entry || closed_) return;
  if (auto* read_done = std::get_if<ReadDone>(&entry.mapped())) {
    (*read_done)(std::move(result));
  } else {
    std::get<WriteDone>(entry.mapped())(result.map([](const Buffer&) {}));
  }
}

void Connection::count_towards_a_drain(const Request& write) {
  for (const Check check : {Check::kOwnPulses, Check::kOwnWrites, Check::kFull}) {
    const auto began =
        witnesses_[static_cast<size_t>(check)].on_acknowledge(write.sending, context_.now());
    array_.end_writes_abandoned_by(std::chrono::duration_cast<Duration>(began), check, host_);
  }
}

void Connection::abort() {
  const Hostility& hostility = context_.hostility;
  if (!hostility.keeps_writes || !connected_) return give_up(last_id_);
  for (const auto& [id, done] : waiting_) {
    if (std::holds_alternative<ReadDone>(done)) fail_later(id, 10us, "aborted");
  }
  if (hostility.kernel_patience)
    process_.after(*hostility.kernel_patience, [this, up_to = last_id_] { give_up(up_to); });
}

void Connection::give_up(uint64_t up_to) {
  given_up_ = std::max(given_up_, up_to);
  process_.emit([this, up_to] {
    if (context_.tracing.io) context_.trace("host {} aborts on disk {}", host_, array_.number());
    abandon_writes(up_to);
    for (const auto& [id, done] : waiting_) {
      if (id <= up_to) fail_later(id, context_.random.between(10us, 1ms), "aborted");
    }
    prove();
  });
}

void Connection::abandon_writes(uint64_t up_to) {
  for (const RequestPtr& write : writes_) {
    if (write->id <= up_to) abandon(write);
  }
}

void Connection::abandon_failed_writes() {
  for (const RequestPtr& write : writes_) {
    if (write->refused && !waiting_.contains(write->id)) abandon(write);
  }
}

void Connection::abandon(const RequestPtr& write) {
  if (!write->ended && !std::exchange(write->abandoned, true)) array_.abandon(write);
}

void Connection::on_connection_change(std::function<void()> listener) {
  listener_ = std::move(listener);
}

void Connection::open() {
  if (closed_) return;
  if (!array_.accepts(host_)) {
    return process_.after(context_.random.between(50ms, 300ms), [this] { open(); });
  }
  connected_ = true;
  ++connections_;
  session_ = array_.session();
  label_ = array_.storage().label();
  diversion_ = pinned_.value_or(array_.diversion(host_));
  prove();
  listener_();
}

void Connection::sever(Duration delay) {
  if (!connected_) return;
  process_.after(delay, [this, broken = connections_] {
    if (connection() == broken) notice_break();
  });
}

void Connection::notice_break() {
  context_.trace("host {} loses its connection to disk {}", host_, array_.number());
  connected_ = false;
  abort();
  process_.after(context_.random.between(100us, 100ms), [this] { open(); });
  listener_();
}

void Connection::hang_up() {
  if (!closed_) process_.emit([this] { close(); });
}

void Connection::close() {
  closed_ = true;
  connected_ = false;
  abandon_writes(last_id_);
  // The caller may be one of the callbacks.
  context_.timeline.after({}, [this] { waiting_.clear(); });
  given_up_ = last_id_;
}

void Connection::trace(const Request& request, std::string_view what) const {
  if (!context_.tracing.io) return;
  const std::string subject =
      request.tag != nullptr
          ? fmt::format("write to image {}, generation {}", request.tag->lease,
                        request.tag->generation)
          : fmt::format("{} {}+{} ({})", request.writes() ? "write" : "read", request.first,
                        request.count, array_.describe(request.first));
  context_.trace("host {} disk {} #{}: {} {}", host_, array_.number(), request.id, subject, what);
}

}  // namespace tenure::sim
