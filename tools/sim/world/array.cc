#include "sim/world/array.h"

#include <utility>

#include "inspect/parts.h"
#include "protocol/layout/header.h"
#include "sim/world/connection.h"
#include "sim/world/instant_rival.h"

namespace tenure::sim {
namespace {

constexpr uint32_t kMostPieces = 6;

}  // namespace

Array::Array(Context& context, DiskNumber number, size_t hosts, SectorNo size, Speed speed,
             disk::Queue queue)
    : context_(context),
      number_(number),
      size_(size),
      storage_(number),
      paths_(hosts),
      speeds_{speed},
      queue_(std::move(queue)) {
  set_rates();
}

const Speed& Array::speed_of(Traffic traffic) const {
  if (traffic == Traffic::kWrites) return speeds_.back();
  return *std::find_if(speeds_.rbegin(), speeds_.rend(),
                       [](const Speed& speed) { return speed.traffic == Traffic::kAll; });
}

const Speed& Array::speed_for(const Request& request) const {
  return speed_of(request.writes() ? Traffic::kWrites : Traffic::kAll);
}

Duration Array::half_trip(const Request& request) {
  const Speed& speed = speed_for(request);
  Duration delay = (speed.latency + context_.random.up_to(speed.jitter)) / 2 + 1us;
  if (context_.random.chance(speed.straggling)) {
    delay += context_.random.any_scale(1ms, speed.straggle);
  }
  return delay;
}

void Array::submit(RequestPtr request) {
  if (on_request) on_request(*request);
  request->deliverable = true;
  if (context_.rival != nullptr && request->kind == Request::Kind::kWrite)
    context_.rival->note_sending(*request);
  Duration& delay = paths_[request->host].next_write_delay;
  if (request->kind != Request::Kind::kWrite || delay == 0s) return cross_path(std::move(request));
  context_.timeline.after(std::exchange(delay, {}), [this, request = std::move(request)] {
    if (request->deliverable) cross_path(request);
  });
}

void Array::cross_path(RequestPtr request) {
  Path& path = paths_[request->host];
  const bool is_held = path.hold.sectors.overlaps({request->first, request->count}) &&
                       (request->writes() || path.hold.traffic == Traffic::kAll);
  if (is_held && path.hold.refuses && request->writes() && !request->refused)
    request->connection->refuse(request, 2 * half_trip(*request));
  if (path.has(Cut::kLoseRequests, *request)) {
    request->deliverable = false;
  } else if (path.has(Cut::kHoldRequests, *request) || is_held) {
    path.held_requests.push_back(std::move(request));
  } else if (path.has(Cut::kErrors, *request) || path.has(Cut::kErrorsThatLand, *request)) {
    request->connection->refuse(request, 2 * half_trip(*request));
    request->deliverable = request->writes() && path.has(Cut::kErrorsThatLand, *request);
    if (request->deliverable) serve_after(context_.random.any_scale(1ms, 60s), std::move(request));
  } else {
    enqueue(request);
  }
}

void Array::enqueue(const RequestPtr& request) {
  const Speed& speed = speed_of(Traffic::kAll);
  const bool to_image = request->kind == Request::Kind::kImageWrite;
  if (to_image && speed.holds_images > 0s) {
    request->queued = true;
    context_.timeline.after(speed.holds_images, [this, request] { take_turn(request); });
    return;
  }
  if (!speed.iops && !speed.mib_s) return take_turn(request);
  request->queued = true;
  queue_.add({.host = request->host,
              .bytes = static_cast<uint32_t>(request->count * context_.hostility.slot_bytes),
              .is_free = to_image && !speed.charges_images,
              .on_turn = [this, request] { take_turn(request); }},
             context_.now());
  run_queue();
}

void Array::take_turn(const RequestPtr& request) {
  if (stalls_.of(*request) > 0) return park(request);
  request->queued = false;
  request->unaided = false;
  if (!request->overdue) return serve_after(half_trip(*request), request);
  std::erase(overdue_, request);
  end_now(*request);
}

void Array::park(RequestPtr request) {
  request->queued = true;
  backlog_.push_back(std::move(request));
}

void Array::set_rates() {
  const Speed& speed = speed_of(Traffic::kAll);
  queue_.set_rates({speed.iops.value_or(0), speed.mib_s.value_or(0)}, context_.now());
  top_up_crowd();
  run_queue();
}

void Array::top_up_crowd() {
  for (const Speed& speed = speed_of(Traffic::kAll); crowd_ < speed.crowd; ++crowd_) {
    if (idle_tenants_.empty()) idle_tenants_.push_back(crowd_);
    const uint64_t tenant = idle_tenants_.back();
    idle_tenants_.pop_back();
    const auto leave = [this, tenant] {
      --crowd_;
      idle_tenants_.push_back(tenant);
      top_up_crowd();
    };
    const uint64_t host = paths_.size() + (speed.crowd_of_hosts ? tenant : 0);
    queue_.add({.host = host, .bytes = kSectorBytes, .on_turn = leave}, context_.now());
  }
}

void Array::run_queue() {
  queue_.run_due(context_.now());
  const disk::Queue::Time due = queue_.next_due();
  queue_alarm_.set(due == disk::Queue::Time::max() ? kForever : std::chrono::ceil<Duration>(due));
}

void Array::serve_after(Duration delay, RequestPtr request) {
  context_.timeline.after(
      delay, [this, request = std::move(request)]() mutable { serve(std::move(request)); });
}

void Array::serve(RequestPtr request) {
  if (!request->deliverable || request->lingering || request->session != session_) return;
  if (stalls_.of(*request) > 0) return park(std::move(request));
  if (fails(*request)) {
    request->deliverable = false;
    return request->connection->refuse(request, half_trip(*request));
  }
  if (request->pieces.empty() && request->count > 1 &&
      context_.random.chance(speed_for(*request).tearing)) {
    tear(*request);
  }
  apply_next_piece(*request);
  if (request->pieces.empty()) {
    finish(*request);
    reply(std::move(request));
  } else {
    const Duration delay = half_trip(*request);
    serve_after(context_.random.up_to(speed_for(*request).jitter) + delay, request);
  }
}

bool Array::fails(const Request& request) const {
  if (request.kind == Request::Kind::kImageWrite) return false;
  const Storage& storage = request.diversion ? *request.diversion : storage_;
  const Range range{request.first, request.count};
  if (!request.writes() && context_.now() < paths_[request.host].reads_fail_until) return true;
  for (const SectorFault& fault : paths_[request.host].sector_faults) {
    const bool applies = request.writes() || fault.traffic == Traffic::kAll;
    if (applies && context_.now() < fault.until && fault.sectors.overlaps(range)) return true;
  }
  return request.writes() ? !storage.can_write(range) : !storage.can_read(range);
}

void Array::tear(Request& request) {
  std::vector<uint32_t> ends{request.count};
  while (ends.size() < kMostPieces) ends.push_back(context_.random.between(1, request.count));
  std::ranges::sort(ends);
  uint32_t offset = 0;
  for (const uint32_t end : ends) {
    if (end > offset) request.pieces.push_back({offset, end - offset});
    offset = end;
  }
  context_.random.shuffle(request.pieces);
  if (!request.writes()) request.so_far.resize(request.count * kSectorBytes);
}

void Array::apply_next_piece(Request& request) {
  const bool torn = !request.pieces.empty();
  const Request::Piece piece = torn ? request.pieces.back() : Request::Piece{0, request.count};
  if (torn) request.pieces.pop_back();
  const auto part_of = [&](auto& bytes) {
    return std::span(bytes).subspan(piece.offset * kSectorBytes, piece.count * kSectorBytes);
  };

  Storage& storage = request.diversion ? *request.diversion : storage_;
  if (request.kind == Request::Kind::kWrite) {
    storage.write(request.first + piece.offset, part_of(*request.data));
    if (context_.rival != nullptr && !request.diversion)
      context_.rival->note_write(number_, request);
  } else if (request.kind == Request::Kind::kImageWrite) {
    context_.history.add(judge::WriteRecord{context_.now(), number_, ++image_writes_,
                                            request.tag->lease, request.tag->generation});
  } else if (torn) {
    storage.read_into(request.first + piece.offset, part_of(request.so_far));
    if (request.pieces.empty()) {
      request.data = std::make_shared<Bytes>(std::move(request.so_far));
    }
  } else {
    request.data = storage.read(request.first, request.count);
  }
}

void Array::finish(Request& request) {
  request.deliverable = false;
  request.connection->note_served(request);
  if (request.kind == Request::Kind::kImageWrite) return;
  ++(request.writes() ? io_.writes : io_.reads);
  (request.writes() ? io_.written_bytes : io_.read_bytes) += request.count * kSectorBytes;
  if (request.count == 1 && Layout::scratch().contains(request.first)) return;
  context_.traps.pass(request.host, request.writes() ? Moment::kWriteLanded : Moment::kReadServed,
                      number_);
}

void Array::reply(RequestPtr request) {
  Path& path = paths_[request->host];
  if (path.has(Cut::kLoseReplies, *request) || request->session != session_) return;
  if (path.has(Cut::kHoldReplies, *request)) {
    path.held_replies.push_back(std::move(request));
  } else {
    request->connection->answer(request, half_trip(*request));
  }
}

void Array::abandon(RequestPtr write) {
  write->lingering = context_.random.chance(context_.hostility.lingering);
  write->unaided = write->queued;
  // A crash lost it, unless it lingers.
  if (write->session != session_ && !write->lingering) write->deliverable = false;
  if (write->kind != Request::Kind::kImageWrite) {
    const Check lightest = may_be_a_pulse(*write) ? Check::kOwnPulses : Check::kOwnWrites;
    ended_by(lightest, write->host).push_back({write, context_.now()});
  }
  abandoned_.push_back({std::move(write), context_.now()});
}

std::string Array::describe(SectorNo sector) {
  if (Layout::scratch().contains(sector)) return "scratch";
  const Label label =
      decode_headers(*storage_.read(Layout::kHeaders.first, Layout::kHeaders.count));
  if (label.kind != Label::Kind::kTenure) return "other";
  const Layout& layout = label.cluster.layout;
  return layout.wills().contains(sector) ? "wills" : inspect::Part::at(layout, sector).phrase();
}

Label Array::label_under(const Request& write) {
  Storage& storage = write.diversion ? *write.diversion : storage_;
  return decode_headers(*storage.read(Layout::kHeaders.first, Layout::kHeaders.count));
}

bool Array::may_be_to_the_cache(const Request& write) {
  if (write.count != 1 || stamp_of(sector_at(*write.data, 0)).epoch != 0) return false;
  const Label label = label_under(write);
  return label.kind != Label::Kind::kTenure || label.cluster.layout.is_cache(write.first);
}

bool Array::may_be_a_pulse(const Request& write) {
  const Label label = label_under(write);
  return label.kind != Label::Kind::kTenure || label.cluster.layout.pulses().contains(write.first);
}

std::deque<Array::Abandoned>& Array::ended_by(Check check, HostNumber checker) {
  if (check == Check::kFull) return abandoned_;
  return check == Check::kOwnWrites ? paths_[checker].abandoned_writes
                                    : paths_[checker].abandoned_pulses;
}

void Array::end_writes_abandoned_by(Instant since, Check check, HostNumber checker) {
  std::deque<Abandoned>& abandoned = ended_by(check, checker);
  while (!abandoned.empty() && abandoned.front().since <= since) {
    const RequestPtr write = std::move(abandoned.front().write);
    abandoned.pop_front();
    if (write->ended || write->overdue) continue;
    write->overdue = write->unaided && write->deliverable;
    if (!write->overdue) {
      end_now(*write);
      continue;
    }
    context_.reach("sim: a drain check could overtake a write in the queue");
    overdue_.push_back(write);
  }
}

void Array::end_now(Request& write) {
  write.ended = true;
  const bool arrives = write.lingering || !paths_[write.host].has(Cut::kHoldRequests, write);
  if (write.deliverable && arrives && (write.diversion || write.label == storage_.label())) {
    context_.reach("sim: an abandoned write lands at the last moment");
    do apply_next_piece(write);
    while (!write.pieces.empty());
    finish(write);
  }
  write.deliverable = false;
}

std::optional<Generation> Array::straggler_before(const ImageTag& holder) const {
  const auto straggles = [&](const Request& write) {
    return write.tag != nullptr && write.deliverable && write.label == storage_.label() &&
           write.tag->lease == holder.lease && write.tag->generation < holder.generation &&
           !(write.tag->shared && holder.shared);
  };
  for (const Abandoned& abandoned : abandoned_) {
    if (straggles(*abandoned.write)) return abandoned.write->tag->generation;
  }
  for (const RequestPtr& write : overdue_) {
    if (straggles(*write)) return write->tag->generation;
  }
  return std::nullopt;
}

void Array::cut(HostNumber host, Cut cut, Traffic traffic) {
  paths_[host].cuts.change(traffic, [&](Path::Cuts& cuts) { ++cuts.at(static_cast<size_t>(cut)); });
}

void Array::mend(HostNumber host, Cut cut, Traffic traffic) {
  Path& path = paths_[host];
  path.cuts.change(traffic, [&](Path::Cuts& cuts) { --cuts.at(static_cast<size_t>(cut)); });
  send_held_requests(path);
  for (RequestPtr& request : std::exchange(path.held_replies, {})) reply(std::move(request));
}

void Array::hold_sectors(HostNumber host, Hold hold) {
  Path& path = paths_[host];
  path.hold = hold;
  send_held_requests(path);
}

void Array::send_held_requests(Path& path) {
  for (RequestPtr& request : std::exchange(path.held_requests, {})) {
    if (request->deliverable) cross_path(std::move(request));
  }
}

void Array::stall(Traffic traffic) {
  stalls_.change(traffic, [](uint32_t& stalls) { ++stalls; });
}

void Array::resume(Traffic traffic) {
  stalls_.change(traffic, [](uint32_t& stalls) { --stalls; });
  if (stalls_.reads > 0) return;
  context_.random.shuffle(backlog_);
  for (const RequestPtr& request : std::exchange(backlog_, {})) {
    stalls_.of(*request) > 0 ? backlog_.push_back(request) : enqueue(request);
  }
}

Array::Slowdown Array::slow_down(Speed speed) {
  const auto slowdown = speeds_.insert(speeds_.end(), speed);
  set_rates();
  return slowdown;
}

void Array::speed_up(Slowdown slowdown) {
  speeds_.erase(slowdown);
  set_rates();
}

void Array::crash() {
  // With no limits, the queue empties at once. What leaves it belongs to the old session.
  speed_up(slow_down({}));
  up_ = false;
  ++session_;
}

judge::IoRecord Array::take_io() {
  io_.t = context_.now();
  io_.disk = number_;
  return std::exchange(io_, {});
}

}  // namespace tenure::sim
