#include "daemon/rescuers.h"

#include "base/in_quotes.h"
#include "wire/running_mark.h"

namespace tenure {
namespace {

// Looks are counted in the place of time, so that a pause of the daemon is not held against
// anybody.
constexpr Duration kLookEvery = 1s;
constexpr int kMostSilentLooks = 30;

}  // namespace

void Rescuers::restore() {
  for (auto [lease, noted] : notebook_.inherited(Notebook::Kind::kRescuer)) {
    Rescuer rescuer;
    noted.get(rescuer.client, rescuer.request, rescuer.pid, rescuer.generation, rescuer.attends,
              rescuer.was_handed_back);
    add(lease, rescuer);
    if (auto process = Process::open(loop_.io(), rescuer.pid))
      by_lease_.at(lease).process = std::move(*process);
  }
  end([](const std::string&, const Watched& rescuer) { return rescuer.process == nullptr; });
}

void Rescuers::note(const std::string& lease) {
  const Rescuer& rescuer = by_lease_.at(lease);
  notebook_.put(Notebook::Kind::kRescuer, lease, rescuer.client, rescuer.request, rescuer.pid,
                rescuer.generation, rescuer.attends, rescuer.was_handed_back);
  if (rescuer.attends) lost_.note_attendance(lease, rescuer.generation);
}

FileDescriptor Rescuers::open_marks() const { return wire::open_running_marks(socket_, O_CREAT); }

void Rescuers::add(const std::string& lease, Rescuer rescuer) {
  // If the rescuer made that file, a daemon that is not root might be unable to open it.
  if (!socket_.empty()) open_marks();
  by_lease_[lease] = {rescuer};
  note(lease);
  if (!std::exchange(is_looking_, true)) tasks_.spawn(keep_looking());
}

const Rescuers::Rescuer* Rescuers::of(const std::string& lease) const {
  const auto found = by_lease_.find(lease);
  return found == by_lease_.end() ? nullptr : &found->second;
}

bool Rescuers::is_attended(const OpenRescue& rescue) const {
  const Rescuer* const rescuer = of(rescue.name);
  return rescuer != nullptr && rescuer->generation == rescue.generation && rescuer->attends;
}

bool Rescuers::is_taken_and_attended(const std::string& lease) const {
  const auto is_it = [&](const OpenRescue& open) {
    return open.name == lease && open.taken && is_attended(open);
  };
  return of(lease) != nullptr && std::ranges::any_of(lost_.rescues(), is_it);
}

bool Rescuers::hand_back(const std::string& lease) {
  if (!is_taken_and_attended(lease)) return false;
  lost_.reserve_again(lease);
  by_lease_.at(lease).was_handed_back = true;
  note(lease);
  return true;
}

// A grant that was handed back waits for another taker only until its rescue is settled.
bool Rescuers::is_over(const std::string& lease, const Rescuer& rescuer) const {
  if (!lost_.is_open(lease, rescuer.generation)) return true;
  return rescuer.was_handed_back &&
         std::ranges::count(lost_.rescues(), lease, &OpenRescue::name) == 0;
}

void Rescuers::attend(uint64_t client) {
  for (auto& [lease, rescuer] : by_lease_) {
    if (rescuer.client != client) continue;
    rescuer.silent_looks = 0;
    if (!std::exchange(rescuer.attends, true)) note(lease);
  }
}

void Rescuers::leave(uint64_t client, std::optional<wire::Id> request) {
  end([&](const std::string&, const Watched& rescuer) {
    return rescuer.client == client && (!request || rescuer.request == request);
  });
}

Task<> Rescuers::keep_looking() {
  while (!by_lease_.empty()) {
    co_await loop_.scheduler().sleep(kLookEvery);
    end([this](const std::string& lease, Watched& rescuer) {
      if (is_over(lease, rescuer)) return true;
      if (rescuer.process && rescuer.process->exited()) return true;
      if (!rescuer.attends || ++rescuer.silent_looks <= kMostSilentLooks) return false;
      loop_.scheduler().log(LogLevel::kWarning, "process {} hangs, so it no longer rescues {}",
                            rescuer.pid, in_quotes(lease));
      return true;
    });
  }
  is_looking_ = false;
}

// A rescue that a process has taken stays open.
void Rescuers::end(const std::function<bool(const std::string& lease, Watched&)>& picks) {
  for (auto next = by_lease_.begin(); next != by_lease_.end();) {
    auto& [lease, rescuer] = *next++;
    if (!picks(lease, rescuer)) continue;
    if (lost_.is_open(lease, rescuer.generation))
      lost_.give_back(lease, rescuer.generation, [](const Answered<>&) {});
    notebook_.erase(Notebook::Kind::kRescuer, lease);
    by_lease_.erase(std::prev(next));
  }
}

}  // namespace tenure
