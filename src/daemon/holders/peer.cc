#include "daemon/holders/peer.h"

#include "daemon/holders/off_loop.h"
#include "daemon/holders/storage_ports.h"
#include "libvirt/pid_files.h"
#include "platform/clock.h"
#include "platform/procfs.h"
#include "platform/small_files.h"
#include "wire/keeper_names.h"

namespace tenure {
namespace {

// The watchdog deals with whatever outlasts these.
constexpr int kKillRounds = 20;
// Only strangers that keep copying the mark need more.
constexpr int kTaggingRounds = 5;
constexpr Duration kBetweenLooksAtAKeeper = 250ms;
// A search that finds a process keeps a thread for a while.
constexpr Duration kBetweenSearches = 10s;

std::string name_of(pid_t pid) { return first_line(fmt::format("/proc/{}/comm", pid)); }

bool is_keeper(pid_t pid) {
  const std::string name = name_of(pid);
  return name == wire::kKeeperName || name == wire::kEndedKeeperName;
}

bool is_libvirts(pid_t pid) {
  return std::ranges::any_of(libvirt::read_pid_files(system_root()),
                             [pid](const auto& file) { return file.second == pid; });
}

}  // namespace

Peers::Peers(EventLoop& loop, Turns& turns, Users& users, const LockDisks& lock_disks)
    : loop_(loop),
      turns_(turns),
      users_(users),
      late_writes_(std::make_shared<LateWrites>(lock_disks)),
      mount_waits_(loop, lock_disks) {
  if (const Result<> visible = LateWrites::check_visible(); !visible)
    loop_.log(LogLevel::kWarning, visible.error());
}

Result<std::unique_ptr<Peer>> Peers::of_client(const ucred& credentials) {
  if (credentials.pid == 0) return failure("the client is outside tenured's PID namespace");

  auto peer = open(credentials.pid, credentials.uid);
  // The number may have passed to somebody else's process while the connection waited.
  if (peer && !(*peer)->privileged() &&
      procfs::effective_user(credentials.pid) != credentials.uid) {
    return failure("process {} no longer belongs to the user that connected", credentials.pid);
  }
  // The sooner, the less time a stranger has to copy its mark.
  if (peer && !(*peer)->marks_.empty()) (*peer)->record_forks();
  return peer;
}

Result<std::unique_ptr<Peer>> Peers::open(pid_t pid, uid_t uid) {
  // The mark comes first: a process that can still be opened was there to be read.
  const auto mark = wire::read_mark(pid);
  if (!mark) return failure("{}", mark.error());
  auto process = Process::open(loop_.io(), pid);
  if (!process) return failure("{}", process.error());
  if (!*process) return failure("process {} has exited", pid);

  const auto [low, high] = mark->value_or(wire::Mark());
  const HolderId id{pid, procfs::ticks_since_boot(), uid, low, high};
  std::unique_ptr<Peer> peer(new Peer(*this, id, std::move(*process)));
  peer->since_us_ = read_clock(CLOCK_REALTIME_COARSE).count();
  return peer;
}

Result<std::unique_ptr<Peer>> Peers::adopt(const HolderId& id) {
  return Process::open(loop_.io(), id.pid).map([&](std::unique_ptr<Process> process) {
    std::unique_ptr<Peer> peer(new Peer(*this, id, std::move(process)));
    peer->connection_.set(0);
    peer->enclosure_.adopt(id.pid);
    peer->tag_is_whole_ = forks_.tags_of(id.pid).value_or(ForkRecord::Tags()).has_whole(peer->tag_);
    peer->check_start_time();
    return peer;
  });
}

Peer::Peer(Peers& peers, const HolderId& id, std::unique_ptr<Process> process)
    : peers_(peers),
      id_(id),
      user_(peers.users_, id.uid),
      process_(std::move(process)),
      tag_(peers.forks_.take_tag(id)),
      enclosure_(peers.cgroups_),
      look_again_(peers.loop_.io(),
                  [this] { peers_.turns_.add(lifetime_.guard([this] { await_empty_cgroup(); })); }),
      next_look_at_keeper_(peers.loop_.io(), [this] { look_at_keeper(); }) {
  if (id.mark_high != 0) marks_ = {{id.mark_low, id.mark_high}};
  if (!process_) return;
  process_->on_exit([this] {
    wait_status_ = process_->wait_status();
    note_exit();
  });
}

Peer::~Peer() { peers_.forks_.drop_tag(tag_); }

void Peer::act_as(uid_t uid) {
  user_ = User(peers_.users_, uid);
  connection_.move_to(user_);
}

bool Peer::same_process(Peer& other) {
  const auto runs = [](Peer& peer) { return peer.process_ && !peer.process_->exited(); };
  return pid() == other.pid() && runs(*this) && runs(other);
}

// Until this has an answer, whoever has the number is taken for the holder.
void Peer::check_start_time() {
  const auto judge = lifetime_.guard([this](std::optional<uint64_t> started) {
    started > id_.seen ? note_exit() : record_forks();
  });
  peers_.threads_.run(IoThreads::Turn::kFirst, [judge, pid = pid()] {
    return [judge = judge, started = procfs::started(pid)]() mutable { judge(started); };
  });
}

void Peer::record_forks() {
  ForkRecord& forks = peers_.forks_;
  if (!process_ || process_->exited() || std::exchange(records_forks_, true)) return;
  tagged_ = forks.add(pid(), tag_);
  if (!tagged_ || marks_.empty()) return;
  const ForkRecord::Tags own = forks.tags_of(pid()).value_or(ForkRecord::Tags());
  if (own.may_have_forked() && !own.has_whole(tag_)) return tag_the_marked(kTaggingRounds);
  tag_is_whole_ = forks.add(pid(), tag_, true).has_value();
}

// One may fork just before it is tagged, so this repeats until it finds none that is new.
void Peer::tag_the_marked(int rounds) {
  const auto any = std::make_shared<bool>(false);
  const auto found = [this, any](std::unique_ptr<Process> process, bool) {
    if (peers_.forks_.tags_of(process->pid()).value_or(ForkRecord::Tags()).has(tag_)) return;
    *any = true;
    std::ignore = peers_.forks_.add(process->pid(), tag_);
  };
  const auto done = [this, any, rounds] {
    if (!*any)
      tag_is_whole_ =
          !process_ || process_->exited() || peers_.forks_.add(pid(), tag_, true).has_value();
    if (*any && rounds > 1) tag_the_marked(rounds - 1);
  };
  peers_.census_.search({marks_, 0, lifetime_.guard(found), lifetime_.guard(done)});
}

void Peer::enclose() {
  if (!process_ || std::exchange(enclosed_, true)) return;
  record_forks();
  moving_ = true;
  enclosure_.surround(pid(), [this] {
    moving_ = false;
    for (auto& moved : std::exchange(moved_, {})) peers_.turns_.add(std::move(moved));
  });
}

// Only a daemon on a stand-in watchdog may lack the record, as it is for tests by any user.
Result<> Peer::check_forks_are_recorded() {
  if (!tagged_) records_forks_ = false;  // A holder above it may have ended since.
  record_forks();
  if (tagged_ || (!peers_.forks_.exists() && !peers_.needs_forks_)) return {};
  return failure(
      "this process's forks cannot be recorded, so a descendant could outlast its leases: {}. {}",
      tagged_.error(),
      peers_.forks_.exists() ? "Start it from outside those, as a service"
                             : "Run tenured as root, and reload it");
}

Result<> Peer::follow_descendants() {
  constexpr size_t kMostProcesses = 4096;
  constexpr size_t kMostMarks = 16;  // Each of its leases' notes has them all.
  record_forks();
  std::vector<wire::Mark> marks = marks_;
  std::vector<pid_t> tree{pid()};
  for (size_t next = 0; next < tree.size(); ++next) {
    const Result<std::optional<wire::Mark>> mark = wire::read_mark(tree[next]);
    if (!mark) return failure("{}", mark.error());
    if (*mark && !marks.empty() && !is_inside_any(marks, **mark)) marks.push_back(**mark);
    if (process_) std::ignore = peers_.forks_.add(tree[next], tag_);
    const auto children = procfs::children(tree[next], SIZE_MAX);
    if (children) tree.insert(tree.end(), children->begin(), children->end());
    if (!children || tree.size() > kMostProcesses || marks.size() > kMostMarks) {
      // It is being adopted, and is safer with its leases than without.
      if (marks.empty()) break;
      return failure(
          "process {} has more descendants than can be followed: take its leases before it starts "
          "them",
          pid());
    }
  }
  marks_ = std::move(marks);
  return {};
}

std::string_view Peer::noted_marks() const {
  return {reinterpret_cast<const char*>(marks_.data()), marks_.size() * sizeof(wire::Mark)};
}

void Peer::restore_marks(std::string_view noted) {
  // They are only ever added to, so the longest note is the latest.
  if (noted.size() <= noted_marks().size()) return;
  marks_.resize(noted.size() / sizeof(wire::Mark));
  noted.copy(reinterpret_cast<char*>(marks_.data()), noted_marks().size());
}

void Peer::once_enclosed(std::function<void()> then) {
  moving_ ? moved_.push_back(std::move(then)) : then();
}

void Peer::drop_stale_pages(StalePages::Images images, std::function<void()> done) {
  enclosure_.with_ledger([this, images = std::move(images), done = std::move(done)](ledger::Id id) {
    peers_.stale_pages_.drop(id, images, done);
  });
}

// A stand-in watchdog guards nothing, and the tests that use one serve their disks on Unix sockets.
bool Peer::has_connected_to_storage() const {
  return enclosure_.has_connected_to_storage() ||
         (peers_.needs_forks_ && is_a_lock_disk_behind_a_unix_socket());
}

ImageFlags& Peer::image_flags() { return peers_.image_flags_; }

Task<ledger::Id> Peer::own_ledger() {
  return await_callback<ledger::Id>(peers_.loop_.scheduler(),
                                    [this](auto done) { enclosure_.with_ledger(done); });
}

Task<ImageClosing::Outcome> Peer::close_image(ImageFlags::Use use, ImageClosing::Plan plan) {
  plan.holder = pid();
  plan.ledger = [this] { return own_ledger(); };
  return ImageClosing::run(peers_.closing_tools_, std::move(use), std::move(plan));
}

Task<std::vector<bool>> Peer::has_open(std::vector<Location> images) {
  const auto look = [pid = pid(), images = std::move(images)] {
    try {
      return image_openers::include(pid, images);
    } catch (const std::system_error&) {
      return std::vector<bool>(images.size());
    }
  };
  return off_loop(peers_.loop_.scheduler(), peers_.writers_threads_, look);
}

bool Peer::has_lost_writes(uint64_t since_us) {
  return peers_.lost_writes_.any_lately(since_us, procfs::duration_of(id_.seen));
}

MountWaits::Claim Peer::claim_mounts(own_mounts::Claim claim) {
  MountWaits::Claim added = peers_.mount_waits_.add(std::move(claim));
  with_ledger(added, [](const MountWaits::Claim&) {});
  return added;
}

void Peer::on_unmounted(const MountWaits::Claim& claim, std::function<void()> ended, Delay delay) {
  with_ledger(claim, [this, ended = std::move(ended), delay = std::move(delay)](const auto& ready) {
    peers_.mount_waits_.await(ready, ended, delay);
  });
}

void Peer::with_ledger(const MountWaits::Claim& claim,
                       std::function<void(const MountWaits::Claim&)> use) {
  const auto fill = [this, weak = std::weak_ptr(claim), use = std::move(use)](ledger::Id ledger) {
    const MountWaits::Claim kept = weak.lock();
    if (!kept) return;
    kept->ledger = ledger;
    kept->cgroup = enclosure_.only_path();
    use(kept);
  };
  once_enclosed(lifetime_.guard([this, fill] { enclosure_.with_ledger(fill); }));
}

void Peer::on_exit(std::function<void()> exited) {
  process_ ? exited_.push_back(std::move(exited))
           : peers_.turns_.add(lifetime_.guard(std::move(exited)));
}

bool Peer::is_doomed() { return !process_ || process_->is_doomed(); }

void Peer::note_exit() {
  process_.reset();
  enclosure_.stop_surrounding();
  for (const auto& exited : std::exchange(exited_, {})) exited();
}

// Two searches at once would drop each other's survivor, so one that is under way serves.
void Peer::on_all_gone(std::function<void()> gone) {
  const auto note = [this, gone = std::move(gone)] {
    is_all_gone_ = true;
    gone();
  };
  if (std::exchange(gone_, note)) return;
  on_exit([this] { await_empty_cgroup(); });
}

// The cgroup comes first, because a process can leave it and keep the mark, but not come back.
void Peer::await_empty_cgroup() {
  if (peers_.needs_forks_ && !peers_.forks_.exists()) {
    return peers_.loop_.scheduler().log(
        LogLevel::kWarning,
        "client {} is gone, and its leases stay until a daemon can read the record of forks",
        pid());
  }
  if (!enclosure_.empty()) return look_again_.set(host_now() + 200ms);
  can_be_searched_for() ? look_for_survivors() : std::exchange(gone_, {})();
}

// Root and the holder's user could stop the holder itself, so their marks are never doubted. Nor is
// a guest's: `tenure run` gives its own to the QEMU that its command has had started.
bool Peer::has_copied_the_mark(pid_t pid) const {
  const uid_t user = procfs::effective_user(pid).value_or(0);
  return user != 0 && user != uid() && tag_is_whole_ && marks_.size() == 1 &&
         !peers_.forks_.has_lost_forks_of(id_) && !is_libvirts(pid);
}

void Peer::search(std::function<void(std::unique_ptr<Process>)> found, std::function<void()> done) {
  const auto sift = [this, found = std::move(found)](std::unique_ptr<Process> process,
                                                     bool has_tag) {
    if (has_tag || !has_copied_the_mark(process->pid())) found(std::move(process));
  };
  peers_.census_.search({marks_, tag_, lifetime_.guard(sift), lifetime_.guard(std::move(done))});
}

// Watching one survivor is enough: nothing can be released before it exits.
void Peer::look_for_survivors() {
  survivor_.reset();
  const auto found = [this](std::unique_ptr<Process> process) {
    if (!survivor_) survivor_ = std::move(process);
  };
  search(found, [this] {
    if (!survivor_) return std::exchange(gone_, {})();
    await_survivor();
  });
}

void Peer::await_survivor() {
  peers_.loop_.scheduler().log(LogLevel::kInfo,
                               "client {} is gone, and process {} keeps its leases held", pid(),
                               survivor_->pid());
  survivor_->on_exit([this] { look_for_survivors(); });
}

// Hears of one that passes the test, which runs off the loop, or 0 if none does, or -1 if that is
// not known. The cgroup comes first here too.
void Peer::find_descendant(const Test& test, std::function<void(pid_t)> answer) {
  const auto member = std::make_shared<pid_t>(-1);
  const auto note = [test, member](pid_t pid) { return test(pid) && (*member = pid) != 0; };
  enclosure_.any_member(note, [this, test, member, answer = std::move(answer)](bool in_cgroup) {
    if (in_cgroup || !can_be_searched_for()) return answer(in_cgroup ? *member : 0);
    const auto marked = std::make_shared<std::vector<pid_t>>();
    const auto judge = [this, test, marked, answer] {
      peers_.threads_.run(
          IoThreads::Turn::kLater, [test, marked, answer = lifetime_.guard(answer)] {
            const auto found = std::ranges::find_if(*marked, test);
            return [answer = answer, pid = found == marked->end() ? 0 : *found]() mutable {
              answer(pid);
            };
          });
    };
    search([marked](std::unique_ptr<Process> found) { marked->push_back(found->pid()); }, judge);
  });
}

void Peer::find_strays(std::function<void(bool)> answer) {
  const auto strays = [holder = pid(), home = procfs::pid_namespace(pid())](pid_t pid) {
    return pid != holder && (!home || procfs::pid_namespace(pid) != home);
  };
  find_descendant(strays, [answer = std::move(answer)](pid_t stray) { answer(stray != 0); });
}

void Peer::on_guest_ended(std::function<void()> ended) {
  if (!std::exchange(guest_ended_, std::move(ended)))
    next_look_at_keeper_.set(host_now() + kBetweenLooksAtAKeeper);
}

void Peer::look_at_keeper() {
  if (!is_keeper(keeper_)) {
    if (is_all_gone_) return;
    return find_descendant(is_keeper, [this](pid_t found) {
      keeper_ = found;
      if (found != 0) next_look_at_keeper_.set(host_now() + kBetweenLooksAtAKeeper);
    });
  }
  const auto runs = [](pid_t pid) { return name_of(pid) != wire::kEndedKeeperName; };
  if (runs(keeper_)) return next_look_at_keeper_.set(host_now() + kBetweenLooksAtAKeeper);
  find_descendant(runs, [this](pid_t found) {
    found == 0 ? guest_ended_() : next_look_at_keeper_.set(host_now() + kBetweenSearches);
  });
}

// As with survivors, watching one at a time is enough.
void Peer::on_offspring_ended(const Offspring& offspring, std::function<void()> ended,
                              std::function<void(pid_t)> found) {
  const auto again = lifetime_.guard([=, this] { on_offspring_ended(offspring, ended, found); });
  const auto test = [offspring, holder = pid()](pid_t pid) {
    return offspring.include(holder, pid);
  };
  find_descendant(test, [=, this](pid_t pid) {
    if (pid == 0) return ended();
    auto process = Process::open(peers_.loop_.io(), pid).value_or(nullptr);
    if (!process || process->exited()) return peers_.turns_.add(again);
    const auto place = awaited_.insert(awaited_.end(), std::move(process));
    (*place)->on_exit([this, place, again] {
      peers_.turns_.add(again);
      awaited_.erase(place);
    });
    found(pid);
  });
}

void Peer::await_image_writers(ImageWriters::Query query, std::weak_ptr<void> owner,
                               ImageWriters::Report report) {
  ImageWriters& writers =
      query.file.with_name != 0 ? peers_.files_writers_ : peers_.devices_writers_;
  writers.await(std::move(query), std::move(owner), std::move(report));
}

Duration Peer::came() const {
  const Duration now = read_clock(CLOCK_MONOTONIC);
  return now - procfs::duration_of(procfs::ticks_since_boot() - id_.seen + 1);
}

wire::Written Peer::written_as_a_guest() const {
  const Duration wall = read_clock(CLOCK_REALTIME);
  const uint64_t came_us = (wall - read_clock(CLOCK_MONOTONIC) + came()).count();
  return {.since_us = since_us_ != 0 ? since_us_ : came_us, .same_mounts = true};
}

void Peer::on_writes_ended(LateWrites::Scope scope, std::function<void(bool)> ended, Delay delay) {
  auto judge = [this, since_us = scope.written.since_us, ended = std::move(ended)](bool shared) {
    ended(shared && has_lost_writes(since_us));
  };
  enclosure_.with_ledger([this, scope = std::move(scope), judge = std::move(judge),
                          delay = std::move(delay)](ledger::Id ledger) mutable {
    if (scope.runs() || has_opened_devices()) scope.ledger = ledger;
    queue_for(scope).await(scope, lifetime_.watch(), std::move(judge), std::move(delay));
  });
}

// Those that may have written anywhere on the same arrays wait for the same things, so they share
// the work.
KernelWrites& Peer::queue_for(const LateWrites::Scope& scope) {
  if (!scope.runs() && scope.written.device_folder == 0 && scope.ledger == 0 &&
      scope.images.empty()) {
    return peers_.shared_writes_
        .try_emplace(scope.image_disks.to_ulong(), peers_.loop_, peers_.writers_threads_,
                     peers_.late_writes_)
        .first->second;
  }
  std::erase_if(own_writes_,
                [](const auto& queue) { return !queue.first.empty() && queue.second.is_idle(); });
  return own_writes_
      .try_emplace(scope.images, peers_.loop_, peers_.writers_threads_, peers_.late_writes_)
      .first->second;
}

Time Peer::last_failed_request() { return peers_.lost_writes_.last_failed_request(); }

Task<std::optional<DiskSet>> Peer::arrays_within_reach() {
  const ledger::Id ledger = co_await own_ledger();
  co_return co_await off_loop(
      peers_.loop_.scheduler(), peers_.writers_threads_,
      [writes = peers_.late_writes_, ledger] { return writes->arrays_within_reach(ledger); });
}

void Peer::on_sockets_closed(std::vector<uint64_t> inodes, std::function<void()> closed) {
  peers_.old_sockets_.await_closed(std::move(inodes), std::move(closed));
}

void Peer::kill_all() {
  if (process_) kill(*process_);
  enclosure_.kill();
  if (!marks_.empty()) kill_descendants(kKillRounds);
}

// A process may fork just before it is killed, so this repeats until it finds none.
void Peer::kill_descendants(int rounds) {
  const auto any = std::make_shared<bool>(false);
  const auto found = [this, any](std::unique_ptr<Process> process) {
    // Anybody can copy a mark, so it gives no right to kill. The reset ends what this spares.
    if (!is_privileged(uid()) && procfs::effective_user(process->pid()) != uid()) return;
    *any = true;
    kill(*process);
  };
  const auto done = [this, any, rounds] {
    if (*any && rounds > 1) kill_descendants(rounds - 1);
  };
  search(found, done);
}

void Peer::kill(Process& process) {
  const Result<> killed = process.kill();
  if (!killed) peers_.loop_.log(LogLevel::kError, killed.error());
}

}  // namespace tenure
