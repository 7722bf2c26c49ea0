#include "daemon/holders/cgroups.h"

#include <algorithm>
#include <thread>

#include "daemon/holders/storage_ports.h"
#include "platform/procfs.h"

namespace tenure {

using cgroupfs::Path;
using Then = std::function<void()>;

namespace {

constexpr const char* kNoLedger =
    "no ledger, so a file system that it leaves mounted would be missed: ";

// A process that has been reaped can stay listed for a moment.
bool has_lasting_member(const std::vector<Path>& paths,
                        const std::function<bool(pid_t)>& test) try {
  constexpr int kLooks = 5;
  const auto has_one = [&](const Path& path) {
    return std::ranges::any_of(cgroupfs::members(path), test);
  };
  for (int look = 1; std::ranges::any_of(paths, has_one); ++look) {
    if (look == kLooks) return true;
    std::this_thread::sleep_for(50ms);
  }
  return false;
} catch (const std::system_error&) {
  return true;
}

}  // namespace

Cgroups::Enclosure::~Enclosure() {
  for (const Path& path : paths_) owner_.taken_.erase(owner_.taken_.find(path));
  owner_.discard(paths_);
}

void Cgroups::Enclosure::take(const Path& path) {
  paths_.push_back(path);
  owner_.taken_.insert(path);
}

void Cgroups::Enclosure::surround(pid_t pid, Then done) {
  const auto record = [this, &owner = owner_, alive = lifetime_.watch()](
                          const Result<Path>& made, const Result<ledger::Id>& kept) {
    if (!alive.expired()) unknown_ = false;
    if (!made) {
      return owner.complain(
          "no cgroup, so a descendant that resets its limit on file locks would be lost: " +
          made.error());
    }
    if (made->empty()) return;
    if (!kept) owner.complain(kNoLedger + kept.error());
    if (!alive.expired() && kept) ledger_ = *kept;
    alive.expired() ? owner.discard({*made}) : take(*made);
  };
  owner_.add([this, pid, record, older = procfs::children(pid), alive = lifetime_.watch()] {
    if (alive.expired() || exited_) return IoThreads::Work();
    unknown_ = true;
    return IoThreads::Work([pid, record, older, hierarchy = owner_.hierarchy_]() -> Then {
      const Result<Path> made = cgroupfs::enclose(hierarchy, pid, older);
      const auto kept = made.value_or("").empty() ? ledger::Id() : cgroupfs::keep_ledger(*made);
      return [record, made, kept] { record(made, kept); };
    });
  });
  owner_.add([done = lifetime_.guard(std::move(done))]() mutable {
    done();
    return IoThreads::Work();
  });
}

void Cgroups::Enclosure::adopt(pid_t pid) {
  owner_.adopted_.insert(pid);
  unknown_ = true;
  owner_.add([this, pid, alive = lifetime_.watch()] {
    if (alive.expired()) return IoThreads::Work();
    const auto [first, last] = owner_.inherited_.equal_range(pid);
    for (auto found = first; found != last; ++found) take(found->second);
    if (first != last) ledger_ = owner_.inherited_ledgers_[pid];
    unknown_ = false;
    if (killed_) kill();
    return paths_.empty() || ledger_ != 0 || exited_ ? IoThreads::Work() : start_ledger();
  });
}

// The last daemon may have died after it made the cgroup, and before it began the ledger.
IoThreads::Work Cgroups::Enclosure::start_ledger() {
  return [this, &owner = owner_, paths = paths_, alive = lifetime_.watch()]() -> Then {
    // Any other is that of an earlier process with the same number.
    const auto own = std::ranges::find_if(paths, cgroupfs::has_its_holder);
    const auto kept = own == paths.end() ? ledger::Id() : cgroupfs::keep_ledger(*own);
    return [this, &owner, alive, kept] {
      if (!kept) return owner.complain(kNoLedger + kept.error());
      if (!alive.expired()) ledger_ = *kept;
    };
  };
}

void Cgroups::Enclosure::any_member(std::function<bool(pid_t)> test,
                                    std::function<void(bool)> answer) {
  owner_.add([this, test = std::move(test), answer = lifetime_.guard(std::move(answer)),
              alive = lifetime_.watch()] {
    if (alive.expired()) return IoThreads::Work();
    // Grants wait for this queue, and `test` may block.
    owner_.threads_.run(IoThreads::Turn::kLater, [test, answer, paths = paths_]() -> Then {
      return [answer = answer, any = has_lasting_member(paths, test)]() mutable { answer(any); };
    });
    return IoThreads::Work();
  });
}

void Cgroups::Enclosure::with_ledger(std::function<void(ledger::Id)> use) {
  if (!unknown_ && awaiting_ledger_ == 0) return use(ledger_);
  ++awaiting_ledger_;
  const auto answer = [this, use = std::move(use)] {
    --awaiting_ledger_;
    use(ledger_);
  };
  owner_.add([answer = lifetime_.guard(answer)]() mutable {
    answer();
    return IoThreads::Work();
  });
}

bool Cgroups::Enclosure::has_opened_devices() const try {
  return (unknown_ && ledger_ == 0) || !ledger::read(ledger_).opened.empty();
} catch (const std::system_error&) {
  return true;
}

bool Cgroups::Enclosure::has_connected_to_storage() const try {
  const ledger::Entries own = ledger::read(ledger_);
  // The host may have logged in to an array, or mounted a share, since the last look.
  if (!own.ports.empty()) note_ports_of_servers({});
  return own.may_have_connected_anywhere || std::ranges::any_of(own.ports, marks_a_storage_client);
} catch (const std::system_error&) {
  return true;
}

bool Cgroups::Enclosure::is_shared() const {
  return std::ranges::any_of(paths_,
                             [this](const Path& path) { return owner_.taken_.count(path) > 1; });
}

bool Cgroups::Enclosure::empty() const {
  return !unknown_ && std::ranges::none_of(paths_, cgroupfs::populated);
}

void Cgroups::Enclosure::kill() {
  killed_ = true;
  owner_.threads_.run(IoThreads::Turn::kFirst, [paths = paths_] {
    std::ranges::for_each(paths, cgroupfs::kill);
    return Then();
  });
}

Cgroups::Cgroups(EventLoop& loop, IoThreads& threads) : loop_(loop), threads_(threads) {
  start_.set(kLongAgo);
  add([this] {
    if (adopted_.empty()) return IoThreads::Work();
    return IoThreads::Work([this, hierarchy = hierarchy_, adopted = adopted_]() -> Then {
      std::multimap<pid_t, Path> found = cgroupfs::survey(hierarchy);
      std::erase_if(found, [&](const auto& entry) { return !adopted.contains(entry.first); });
      std::map<pid_t, ledger::Id> ledgers;
      // Later ledgers have higher IDs.
      for (const auto& [holder, path] : found)
        ledgers[holder] = std::max(ledgers[holder], cgroupfs::ledger_of(path));
      return [this, found, ledgers] {
        inherited_ = found;
        inherited_ledgers_ = ledgers;
      };
    });
  });
  add([this] {
    remove_leftovers();
    return IoThreads::Work();
  });
}

// Outside the queue, since there may be thousands and no grant should wait for them.
void Cgroups::remove_leftovers() {
  const auto remove = [this](std::vector<Path> paths) {
    std::erase_if(paths, [this](const Path& path) {
      const auto is_it = [&](const auto& entry) { return entry.second == path; };
      return taken_.contains(path) || std::ranges::any_of(inherited_, is_it);
    });
    threads_.run(IoThreads::Turn::kLater, [paths = std::move(paths)] {
      std::ranges::for_each(paths, cgroupfs::remove);
      return Then();
    });
  };
  threads_.run(IoThreads::Turn::kLater, [remove, hierarchy = hierarchy_]() -> Then {
    return std::bind_front(remove, cgroupfs::leftovers(hierarchy));
  });
}

void Cgroups::add(Job job) {
  jobs_.push_back(std::move(job));
  run_next();
}

void Cgroups::run_next() {
  while (!running_ && !jobs_.empty()) {
    IoThreads::Work work = jobs_.front()();
    jobs_.pop_front();
    if (!work) continue;
    running_ = true;
    threads_.run(IoThreads::Turn::kLater, [this, work = std::move(work)]() -> Then {
      return [this, then = work()] {
        then();
        end_job();
      };
    });
  }
}

void Cgroups::end_job() {
  running_ = false;
  run_next();
}

void Cgroups::discard(const std::vector<Path>& paths) {
  discarded_.insert(paths.begin(), paths.end());
  if (!discarded_.empty() && !std::exchange(sweeping_, true)) sweeper_.set(host_now() + 1s);
}

void Cgroups::sweep() {
  add([this] {
    std::erase_if(discarded_, [this](const Path& path) { return taken_.contains(path); });
    return [this, paths = std::exchange(discarded_, {})]() -> Then {
      std::vector<Path> in_use;
      std::ranges::remove_copy_if(paths, std::back_inserter(in_use), cgroupfs::remove);
      return [this, in_use] {
        sweeping_ = false;
        discard(in_use);
      };
    };
  });
}

void Cgroups::complain(const std::string& what) {
  loop_.log(std::exchange(complained_, true) ? LogLevel::kDebug : LogLevel::kWarning,
            "a holder gets " + what);
}

}  // namespace tenure
