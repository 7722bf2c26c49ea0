#include "protocol/lost/will.h"

#include "protocol/node_lease.h"

#include "base/backoff.h"

namespace tenure::wills {
namespace {

using State = Item::State;
using enum WillSpace::Use;

constexpr const char* kHeadNote = "head";
constexpr const char* kIndexNote = "index";
constexpr const char* kDatesNote = "dates";

// A host that keeps being granted leases lists them ever later, up to once a second.
constexpr Duration kListAfter = 20ms;
constexpr Duration kListEvery = 1s;
constexpr int kStepsToSlowest = 16;
constexpr Duration kForgiveAfter = 10min;
// A tenure-ha that hangs, or that ended while the daemon was away, takes no guest.
constexpr Duration kOfferLasts = 30s;

// Since when a guest has run, if it has deaths to be forgiven.
struct Date {
  uint64_t slot = 0;
  Time since;
};

}  // namespace

Will::Will(Disks& disks, WillReader& reader, Estates& estates, Membership& member, Pen& pen)
    : disks_(disks),
      reader_(reader),
      estates_(estates),
      self_(member.as_holder(0)),
      incarnation_(member.incarnation()),
      notebook_(member.notebook()),
      copies_(disks, reader, self_.id, pen) {}

void Will::start(const Holdings& kept) {
  Notebook::Notes notes = notebook_.inherited(Notebook::Kind::kWill);
  if (notes.contains(kHeadNote)) {
    std::array<uint8_t, kSectorBytes> sector{};
    bool was_durable = false;
    std::string packed;
    notes[kHeadNote].get(sector, was_durable);
    notes[kIndexNote].get(packed);
    const Head head = decode_head(sector, disks_.layout()).value();
    start_from(head, packed, decode_index(packed, head, disks_.layout()).value_or(Index()),
               head.epoch == self_.epoch);
    ready_ = was_durable;
    std::string_view dates;
    notes[kDatesNote].get(dates);
    Notebook::Note each(dates);
    for (size_t left = dates.size() / sizeof(Date); left > 0; --left) {
      Date date;
      each.get(date);
      if (items_.contains(date.slot) && scheduler_.defends("will-keeps-its-dates"))
        items_.at(date.slot).since = date.since;
    }
    // The last daemon may have died as it took one off the list, or put one back.
    for (auto& [slot, item] : items_) {
      if (!item.inherited && item.state == State::kListed && !(was_durable && item.sure))
        item.listed_by = hurry() + 1;
      if (!was_durable && item.state != State::kListed) unlisting_[item.lease] = hurry();
    }
    list_soon();
  }
  for (const auto& [lease, slot] : std::unordered_map(held_)) {
    const auto holding = kept.find(lease);
    if (holding != kept.end() && holding->second.took_back == items_.at(slot).generation &&
        scheduler_.defends("take-back-outlasts-a-restart")) {
      add(lease, holding->second);
    } else if (holding == kept.end() || holding->second.generation != items_.at(slot).generation) {
      drop(lease);
    } else if (holding->second.rests) {
      rest(lease);
    } else {
      set_image_disks(lease, holding->second.image_disks);
    }
  }
  for (const auto& [lease, holding] : kept) {
    if (!held_.contains(lease)) add(lease, holding);
  }
  tasks_.spawn(keep_writing());
  if (host_) offer_room(host_);
}

void Will::start_from(const Head& head, std::string packed, Index index, bool is_own) {
  head_ = head;
  copies_.start_from(head);
  space_.start_from(index, is_own);
  index_ = std::make_shared<Part>(head.index, Extent(), disks_.all());
  if (!packed.empty()) index_->extent = encode_blob(disks_.cluster(), self_.id, head.index, packed);
  unnoted_index_ = std::move(packed);
  needs_index_ = true;
  if (is_own) host_ = std::move(index.host);
  item_bytes_ += bytes_of(host_);
  for (Item& found : index.items) {
    Own& item = items_[found.receipt] = {found};
    item_bytes_ += item.bytes();
    if (item.trial != kNoSlot && !item.was_defined) lenders_.insert(item.receipt);
    item.since = scheduler_.now();
    item.shown = item.state == State::kListed;
    item.inherited = item.inherited || !is_own;
    if (item.body.bytes != 0) item.part = std::make_shared<Part>(item.body, Extent(), disks_.all());
    if (item.inherited && (!item.sure || item.state != State::kListed))
      item.state = State::kDropped;
    if (item.inherited || item.state == State::kDropped) continue;
    Slot& newest = held_.try_emplace(item.lease, item.receipt).first->second;
    if (newest == item.receipt) continue;
    const bool is_newer = item.generation > items_.at(newest).generation;
    superseded_[item.lease] = is_newer ? std::exchange(newest, item.receipt) : item.receipt;
  }
}

// Some disk may have a version that this host has not seen, or a majority lack the one that it has.
// So that one is written again under a higher stamp, before any sector is put to a new use.
Task<> Will::take_over() {
  if (!index_ && (self_.epoch > 1 || incarnation_.is_blind() || disks_.cluster().revision > 0)) {
    if (std::optional<Estates::Whole> last = co_await estates_.read_whole(self_.id)) {
      // Grants have not been looking for the leases of a host that had no verdict.
      if (!reader_.has_ended(self_.id, last->head.revision, last->head.epoch)) {
        last->head.listed = last->head.inherited = {};
        for (Item& item : last->index.items) item.state = State::kDropped;
      }
      start_from(last->head, std::move(last->packed), std::move(last->index), false);
      head_.epoch = head_.salt = 0;
    }
  }
  head_.stamp.epoch = head_.revision < disks_.cluster().revision
                          ? self_.epoch
                          : std::max(head_.stamp.epoch, self_.epoch);
  head_.revision = disks_.cluster().revision;
  if (index_ && !ready_) {
    co_await write();
    co_await drop_what_was_granted();
  }
  ready_ = true;
  written_.notify();
}

Task<> Will::keep_writing() {
  co_await scheduler_.yield();
  co_await await_work();
  co_await take_over();
  tasks_.spawn(keep_tidying());
  for (;;) {
    co_await scheduler_.yield();
    if (scheduler_.now() >= list_at_) admit_all();
    count_items();
    if (needs_index_ || !index_ ||
        (dropped_.size() > Head::kMostDropped && head_.listed.leases > 0)) {
      make_index();
    } else {
      head_.confirmed = true;
    }
    head_.dropped = head_.listed.leases > 0 ? dropped_ : std::vector<uint16_t>();
    ++versions_;
    for (auto& [slot, item] : items_) {
      if (item.state == State::kDropped && item.gone_after == 0) item.gone_after = versions_;
      if (item.state == State::kListed && item.place) item.shown = item.sure || head_.confirmed;
    }
    co_await write();
    note_durable();
    if (head_.confirmed) co_await await_work();
  }
}

Task<> Will::await_work() {
  while (!is_awaited_) {
    const Time now = scheduler_.now();
    if (now >= list_at_) {
      Time due = kNever;
      for (const auto& [lease, holding] : waiting_) {
        if (!holding.rests && !holding.is_deferred) due = std::min(due, holding.since + kListAfter);
      }
      if (needs_index_ || head_.unlisted > 0 || now >= due) break;
      list_at_ = due;
    }
    co_await changed_.wait(list_at_);
  }
}

Task<> Will::write() {
  // Two hosts that had one epoch, as blind claimants can, are ordered by the clock.
  head_.stamp.version = std::max(head_.stamp.version + 1, estates_.clock());
  ExtentBuilder out = build_at(disks_.cluster(), 0);
  encode_head(head_, out);
  std::array<uint8_t, kSectorBytes> sector{};
  std::ranges::copy(*out.finish().data, sector.begin());
  notebook_.put(Notebook::Kind::kWill, kHeadNote, sector, false);
  if (!unnoted_index_.empty()) {
    notebook_.put(Notebook::Kind::kWill, kIndexNote, std::exchange(unnoted_index_, {}));
    note_dates();
  }

  WillCopies::Parts parts{index_};
  WillCopies::Slots slots{ready_ ? space_.slots() : Slot{0}};
  for (const auto& [slot, item] : items_) {
    if (item.part) parts.push_back(item.part);
    if (item.inherited) slots.inherited.insert({item.receipt, item.trial});
  }
  const auto first = [](const auto& part) { return part->blob.first; };
  std::ranges::sort(parts, {}, first);
  parts.erase(std::ranges::unique(parts, {}, first).begin(), parts.end());
  const bool awaited = ready_ ? std::exchange(is_awaited_, false) : is_awaited_;
  co_await copies_.write(head_, std::move(parts), std::move(slots), awaited);
  notebook_.put(Notebook::Kind::kWill, kHeadNote, sector, true);
}

void Will::note_dates() {
  std::string dates;
  for (const auto& [slot, item] : items_) {
    const Date date{slot, item.since};
    if (!item.inherited && item.hosts_lost > 0)
      dates.append(reinterpret_cast<const char*>(&date), sizeof date);
  }
  notebook_.put(Notebook::Kind::kWill, kDatesNote, dates);
}

void Will::count_items() {
  head_.listed = head_.inherited = {};
  Generation newest = 0;
  for (const auto& [slot, item] : items_) {
    if (item.state != State::kListed) continue;
    head_.listed.add(item);
    if (!item.inherited) continue;
    head_.inherited.add(item);
    if (item.generation > newest)
      std::tie(newest, head_.forebear) = std::tie(item.generation, item.holder);
  }
}

void Will::make_index() {
  std::vector<Own*> order;
  order.reserve(items_.size());
  for (auto& [slot, item] : items_) {
    item.sure = item.sure || !scheduler_.defends("will-lists-in-two-steps");
    // Here, so that a batch's trials lie side by side, as its receipts do.
    if (item.trial == kNoSlot && !item.inherited && item.state == State::kListed) {
      item.trial = space_.take_slot(kTrial, Room::kNew);
      if (item.trial != kNoSlot) lenders_.insert(slot);
    }
    order.push_back(&item);
  }
  std::ranges::sort(order, {}, &Own::lease);
  Index index{.inherited_slots = space_.inherited_slots(), .host = host_};
  head_.names = {};
  for (Own* item : order) {
    item->place = index.items.size();
    index.items.push_back(*item);
    head_.names.add(Names::hash(item->lease));
  }
  unnoted_index_ = encode_index(index);
  head_.epoch = self_.epoch;
  head_.salt = incarnation_.salt;
  head_.writer = self_.host_name;
  head_.index = {space_.next_index(head_.index), static_cast<uint32_t>(unnoted_index_.size()),
                 scheduler_.random()};
  head_.confirmed = std::ranges::all_of(order, &Own::sure);
  index_ = make_part(head_.index, unnoted_index_);
  dropped_.clear();
  needs_index_ = false;
}

void Will::note_durable() {
  durable_ = versions_;
  for (auto next = items_.begin(); next != items_.end();) {
    Own& item = (next++)->second;
    item.sure = item.sure || item.place;
    if (item.listed_by > durable_) hurry();
    if (item.gone_after == 0) continue;
    free(item);
    items_.erase(std::prev(next));
  }
  for (const auto& [version, body] : spent_) {
    if (version <= durable_) space_.free(body);
  }
  std::erase_if(spent_, [this](const auto& old) { return old.first <= durable_; });
  std::erase_if(unlisting_, [this](const auto& lease) { return lease.second <= durable_; });
  for (const auto& [lease, slot] : std::map(superseded_)) {
    if (!is_relisting(lease)) drop_superseded(lease);
  }
  written_.notify();
}

// It matters more that a lease is listed than that another has a trial.
Slot Will::take_slot(WillSpace::Use use, Room room) {
  const Slot slot = space_.take_slot(use, room);
  if (slot != kNoSlot || lenders_.empty()) return slot;
  needs_index_ = true;
  return std::exchange(items_.at(lenders_.extract(*lenders_.rbegin()).value()).trial, kNoSlot);
}

void Will::free(const Own& item) {
  lenders_.erase(item.receipt);
  space_.free_slot(item.receipt, item.inherited);
  space_.free_slot(item.trial, item.inherited);
  if (item.body.bytes != 0) space_.free(item.body);
  if (head_.unlisted > 0) list_soon();
  item_bytes_ -= item.bytes();
}

// What this will inherits comes first, since that must fit.
Task<> Will::show(std::optional<HostFacts> facts) {
  co_await await_ready();
  set_host(std::move(facts));
  co_await scheduler_.sleep(kOfferLasts);
  set_host(std::nullopt);
}

void Will::set_host(std::optional<HostFacts> facts) {
  item_bytes_ -= bytes_of(host_);
  if (!space_.fits_an_index(item_bytes_ + bytes_of(facts), Room::kNew)) facts.reset();
  item_bytes_ += bytes_of(facts);
  if (std::exchange(host_, facts) == facts) return;
  needs_index_ = true;
  list_soon();
}

Task<> Will::keep_tidying() {
  for (Backoff backoff(scheduler_, 2s, 1min);;) {
    co_await scheduler_.sleep(backoff.next());
    co_await drop_what_was_granted();
    for (auto& [slot, item] : items_) {
      if (item.inherited || item.hosts_lost == 0 || scheduler_.now() < item.since + kForgiveAfter)
        continue;
      item.hosts_lost = item.power_cuts = 0;
      needs_index_ = true;
      list_soon();
    }
  }
}

Task<> Will::drop_what_was_granted() {
  std::vector<Item> inherited;
  for (const auto& [slot, item] : items_) {
    if (item.inherited && item.state == State::kListed) inherited.push_back(item);
  }
  for (const Slot slot : co_await estates_.find_receipts(self_.id, std::move(inherited)))
    drop_inherited(slot);
}

void Will::note_receipt(const Estates::Found& found) {
  const auto item = items_.find(found.item.receipt);
  if (ready_ && found.estate == self_.id && item != items_.end() &&
      item->second.generation == found.item.generation && item->second.lease == found.item.lease)
    drop_inherited(item->first);
}

void Will::drop_inherited(Slot slot) {
  if (!items_.contains(slot) || !items_.at(slot).inherited) return;
  scheduler_.reached("will: dropped an inherited item");
  unlist(items_.at(slot), State::kDropped);
  needs_index_ = true;
  list_soon();
}

void Will::add(const std::string& lease, const Holding& holding) {
  if (holding.is_alias) return drop(lease);
  Own* item = find(lease);
  if (item == nullptr || item->generation != holding.took_back || item->defined == Defined::kNone) {
    drop(lease);
    waiting_[lease] = {holding, scheduler_.now()};
    if (!holding.is_deferred) list_soon();
    return;
  }
  if (item->shown && scheduler_.defends("a-listed-offer-is-taken-back-with-no-gap"))
    item = supersede(*item);
  item->generation = holding.generation;
  item->image_disks = holding.image_disks;
  item->state = State::kListed;
  item->sure = false;
  item->place.reset();
  needs_index_ = true;
  item->listed_by = hurry() + 1;  // The version after its first confirms an item.
}

void Will::set_image_disks(const std::string& lease, DiskSet image_disks) {
  if (waiting_.contains(lease)) waiting_.at(lease).image_disks = image_disks;
  Own* const item = find(lease);
  if (item == nullptr || std::exchange(item->image_disks, image_disks) == image_disks) return;
  needs_index_ = true;
  list_soon();
}

void Will::set_stage(const std::string& lease, ParkMark::Stage stage) {
  find(lease)->parked.stage = stage;
  needs_index_ = true;
  hurry();
}

// Returns a copy of the item, or the item itself if there is no room or no need for one.
Will::Own* Will::supersede(Own& item) {
  if (superseded_.contains(item.lease) ||
      !space_.fits_an_index(item_bytes_ + item.bytes(), Room::kPromised))
    return &item;
  Own copy = item;
  copy.receipt = take_slot(kReceipt, Room::kPromised);
  copy.trial = take_slot(kTrial, Room::kPromised);
  if (copy.trial == kNoSlot) {
    space_.free_slot(copy.receipt, true);
    return &item;
  }
  if (copy.body.bytes != 0) space_.share(copy.body);
  item_bytes_ += copy.bytes();
  superseded_[item.lease] = item.receipt;
  held_[item.lease] = copy.receipt;
  return &(items_[copy.receipt] = copy);
}

void Will::drop_superseded(const std::string& lease) {
  const auto old = superseded_.extract(lease);
  if (!old) return;
  unlisting_[lease] = hurry();
  unlist(items_.at(old.mapped()), State::kDropped);
}

void Will::list_soon() {
  if (list_at_ != kNever) return;
  const Time now = scheduler_.now();
  list_at_ = now + std::max(kListAfter, (std::max(rested_at_, now) - now) / kStepsToSlowest);
  changed_.notify();
}

uint64_t Will::hurry() {
  is_awaited_ = true;
  changed_.notify();
  copies_.push();
  return versions_ + 1;
}

Will::Own* Will::find(const std::string& lease) {
  const auto found = held_.find(lease);
  return found == held_.end() ? nullptr : &items_.at(found->second);
}

// A definition that lies in this will already stays where it is. Otherwise a fleet that had lost
// power would need room for each one twice.
Task<Will::Copy> Will::set_aside(Estates::Found lost, Room room) {
  const Item& old = lost.item;
  if (old.defined == Defined::kNone) co_return Copy::kWhole;
  if (!ready_) co_await await_ready();
  // A dead host's last change may be on a minority, and show only in a later read.
  const auto is_a_copy = [&](const Own& copy) {
    return copy.generation == old.generation &&
           ((copy.defined == old.defined && copy.copied_tag == old.body.tag) ||
            !scheduler_.defends("a-copy-is-of-one-definition"));
  };
  const auto find_copy = [&] {
    const auto found = aside_.find(old.lease);
    return found != aside_.end() && is_a_copy(found->second) ? &found->second : nullptr;
  };
  if (find_copy() == nullptr) {
    free_aside(old.lease);
    if (!take_room(lost, lost.estate == self_.id ? Room::kPromised : room)) co_return Copy::kNoRoom;
  }
  if (find_copy()->part || old.defined != Defined::kReady) co_return Copy::kWhole;
  const Buffer sectors = co_await reader_.read_blob(lost.estate, old.body);
  Own* const copy = find_copy();
  if (copy == nullptr || !sectors) co_return Copy::kUnread;
  copy->part = make_part(copy->body, decode_blob(old.body, *sectors));
  co_return Copy::kWhole;
}

bool Will::take_room(const Estates::Found& lost, Room room) {
  const Item& old = lost.item;
  Own copy{{.lease = old.lease,
            .generation = old.generation,
            .holder = self_.host_name,
            .defined = old.defined,
            .receipt = take_slot(kReceipt, room),
            .trial = take_slot(kTrial, room),
            .was_defined = true,
            .guest = old.guest,
            .label = old.label}};
  copy.copied_tag = old.body.tag;
  const auto here = lost.estate == self_.id ? items_.find(old.receipt) : items_.end();
  if (here != items_.end() && here->second.part && here->second.body.tag == old.body.tag) {
    space_.share(copy.body = old.body);
    copy.part = here->second.part;
  } else if (Blob body{0, old.body.bytes, scheduler_.random()};
             body.bytes != 0 && space_.place(body, room)) {
    copy.body = body;
  }
  item_bytes_ += copy.bytes();
  const bool fits = copy.trial != kNoSlot && copy.body.bytes == old.body.bytes &&
                    space_.fits_an_index(item_bytes_, room);
  fits ? void(aside_[old.lease] = std::move(copy)) : free(copy);
  return fits;
}

std::optional<Definition> Will::recall(const std::string& lease) const {
  if (!aside_.contains(lease)) return std::nullopt;
  const Own& item = aside_.at(lease);
  if (!item.part || !item.part->extent.data) return std::nullopt;
  auto body = decompress(decode_blob(item.body, *item.part->extent.data));
  if (!body) return std::nullopt;
  return Definition{item.guest, std::move(*body)};
}

void Will::free_aside(const std::string& lease) {
  if (const auto copy = aside_.extract(lease)) free(copy.mapped());
}

std::shared_ptr<Will::Part> Will::make_part(const Blob& blob, std::string_view packed) const {
  return std::make_shared<Part>(blob, encode_blob(disks_.cluster(), self_.id, blob, packed));
}

// Null if there is no room.
Will::Own* Will::admit(const std::string& lease, Room room) {
  // A fence rests on this item, so it has the room that is kept back. A host has only one.
  if (is_node_lease(lease) && scheduler_.defends("a-node-lease-has-room")) room = Room::kPromised;
  const Waiting& holding = waiting_.at(lease);
  Own item{{.lease = lease, .holder = self_.host_name, .label = holding.label}};
  if (auto copy = holding.is_deferred ? aside_.extract(lease) : decltype(aside_)::node_type()) {
    item = std::move(copy.mapped());
  } else {
    if (!space_.fits_an_index(item_bytes_ + item.bytes(), room)) return nullptr;
    item.receipt = take_slot(kReceipt, room);
    if (item.receipt == kNoSlot) return nullptr;
    item_bytes_ += item.bytes();
  }
  if (item.defined == Defined::kReady && !item.part) {
    space_.free(std::exchange(item.body, {}));
    item.defined = Defined::kChanging;
  }
  item.generation = holding.generation;
  item.image_disks = holding.image_disks;
  item.state = holding.rests ? State::kResting : State::kListed;
  item.since = holding.since;
  const Slot slot = item.receipt;
  held_[lease] = slot;
  waiting_.erase(item.lease);
  needs_index_ = true;
  return &(items_[slot] = std::move(item));
}

void Will::admit_all() {
  const Time now = scheduler_.now();
  list_at_ = kNever;
  rested_at_ = std::min(std::max(rested_at_, now) + kListEvery, now + kStepsToSlowest * kListEvery);
  uint16_t unlisted = 0;
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto& [lease, holding] = *next++;
    const Room room = holding.user == 0 ? Room::kNew : Room::kSpare;
    if (!holding.rests && !holding.is_deferred && admit(lease, room) == nullptr) ++unlisted;
  }
  if (std::exchange(head_.unlisted, unlisted) == 0 && unlisted > 0) {
    scheduler_.log(LogLevel::kWarning,
                   "if this host died, {} of its leases would not be listed as lost, for lack of "
                   "room on the disks: see `tenure maintain --will-size`",
                   unlisted);
  }
}

void Will::unlist(const std::string& lease, State state) {
  if (const auto waiting = waiting_.find(lease); waiting != waiting_.end()) {
    waiting->second.rests = true;
    if (state == State::kDropped) waiting_.erase(waiting);
    if (head_.unlisted > 0) list_soon();
  }
  drop_superseded(lease);
  Own* const item = find(lease);
  if (item == nullptr) return;
  if (item->shown) unlisting_[lease] = hurry();
  if (state == State::kDropped) held_.erase(lease);
  unlist(*item, state);
}

void Will::unlist(Own& item, State state) {
  if (item.state == State::kListed && item.place) dropped_.push_back(*item.place);
  item.state = state;
  item.shown = false;
}

Task<> Will::await_unlisted(const std::string& lease) {
  co_await written_.until([&] { return !is_unlisting(lease); });
}

Task<> Will::await_ready() {
  inherit_now();
  co_await scheduler_.yield();
  co_await written_.until([this] { return ready_; });
}

Task<> Will::await_durable(uint64_t version) {
  while (durable_ < version) {
    if (versions_ < version) hurry();
    co_await written_.wait();
  }
}

Task<bool> Will::has_room_for(std::string lease, Definition definition) {
  if (!ready_) co_await await_ready();
  WillSpace space = space_;
  const Item item{
      .lease = lease, .holder = self_.host_name, .was_defined = true, .guest = definition.guest};
  size_t bytes = item_bytes_ + item.bytes();
  Room room = Room::kNew;
  if (const auto copy = aside_.find(lease); copy != aside_.end()) {
    room = Room::kPromised;
    bytes -= copy->second.bytes();
    if (copy->second.body.bytes != 0) space.free(copy->second.body);
  } else {
    size_t lacking = 0;
    for (const auto use : {kReceipt, kTrial})
      lacking += space.take_slot(use, room) == kNoSlot ? 1 : 0;
    if (lacking > lenders_.size()) co_return false;
  }
  Blob body{0, static_cast<uint32_t>(compress(definition.body).size())};
  co_return space.fits_an_index(bytes, room) && space.place(body, room);
}

Task<Result<bool>> Will::change(std::string lease, Generation generation, Change change) {
  co_await await_ready();
  Own* item = find(lease);
  const auto waiting = waiting_.find(lease);
  if (waiting != waiting_.end() && waiting->second.generation == generation) {
    item = admit(lease);
    if (item == nullptr && (change.defined == Defined::kReady || is_node_lease(lease)))
      co_return failure(kNoRoom);
    if (item == nullptr) co_return true;
  }
  if (item == nullptr || item->generation != generation) co_return false;
  const uint64_t number = change.defined ? ++item->changes : 0;
  Result<> changed = redefine(*item, change);
  // The version after its first confirms an item.
  co_await await_durable(hurry() + (item->sure ? 0 : 1));
  // The old definition's room is free by now.
  item = find(lease);
  if (!changed && item != nullptr && item->generation == generation && item->changes == number) {
    changed = redefine(*item, change);
    if (changed) co_await await_durable(hurry());
  }
  co_return changed.map([] { return true; });
}

// A mark must never be refused, so it goes without its caveat if room is short.
void Will::set_caveat(Own& item, std::string caveat) {
  item_bytes_ -= item.bytes();
  item.guest.caveat = std::move(caveat);
  if (!space_.fits_an_index(item_bytes_ + item.bytes(), Room::kSpare)) item.guest.caveat.clear();
  item_bytes_ += item.bytes();
}

// The old body keeps its sectors until no reader can be led to it.
Result<> Will::redefine(Own& item, const Change& change) {
  needs_index_ = true;
  item.hosts_lost = change.hosts_lost.value_or(item.hosts_lost);
  item.power_cuts = change.power_cuts.value_or(item.power_cuts);
  item.guest.has_ordinary_pages = change.has_ordinary_pages.value_or(item.guest.has_ordinary_pages);
  if (change.parked) {
    Item marked = item;
    marked.parked = *change.parked;
    const size_t bytes = item_bytes_ - item.bytes() + marked.bytes();
    if (bytes > item_bytes_ && !space_.fits_an_index(bytes, Room::kPromised))
      return failure(kNoRoom);
    std::tie(item_bytes_, item.parked) = std::pair(bytes, marked.parked);
  }
  if (!change.defined) return {};
  if (std::exchange(item.part, nullptr)) spent_.emplace_back(hurry(), std::exchange(item.body, {}));
  item.defined = std::min(*change.defined, Defined::kChanging);
  if (change.defined != Defined::kReady) {
    set_caveat(item, change.definition.guest.caveat);
    return {};
  }

  const std::string packed = compress(change.definition.body);
  Item next = item;
  next.defined = Defined::kReady;
  next.guest = change.definition.guest;
  next.body = {0, static_cast<uint32_t>(packed.size()), scheduler_.random()};
  next.was_defined = true;
  const Room room = item.was_defined ? Room::kPromised : Room::kNew;
  if (item.trial == kNoSlot) next.trial = take_slot(kTrial, room);
  const size_t bytes = item_bytes_ - item.bytes() + next.bytes();
  if (next.trial == kNoSlot || !space_.fits_an_index(bytes, room) ||
      !space_.place(next.body, room)) {
    if (item.trial == kNoSlot) space_.free_slot(next.trial, true);
    return failure(kNoRoom);
  }
  item_bytes_ = bytes;
  lenders_.erase(item.receipt);
  item.part = make_part(next.body, packed);
  static_cast<Item&>(item) = std::move(next);
  return {};
}

}  // namespace tenure::wills
