#include "libvirt/comeback/definitions.h"

#include <unistd.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/in_quotes.h"
#include "base/words.h"
#include "client/core.h"
#include "client/shared_connection.h"
#include "libvirt/arrays.h"
#include "libvirt/comeback/metadata.h"
#include "libvirt/comeback/persistent.h"
#include "libvirt/comeback/portability.h"
#include "libvirt/comeback/processors.h"
#include "libvirt/comeback/xml.h"
#include "libvirt/guest_leases.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "libvirt/programs.h"
#include "platform/clock.h"
#include "platform/small_files.h"
#include "tenure/client.h"
#include "wire/guest_leases.h"

namespace tenure::libvirt {
namespace {

using Action = wire::AboutLost::Action;

constexpr Duration kQuickestTry = 20ms;
constexpr Duration kSlowestTry = 500ms;
constexpr Duration kRetryLibvirtdAfter = 5s;
constexpr Duration kPatienceAtTheEnd = 5s;
constexpr Duration kPatienceWithSwitch = 30s;

// In post-copy it runs, on its final disks, while the rest of its memory arrives.
bool is_yet_to_arrive(const std::optional<GuestStatus>& guest) {
  return guest && guest->is_arriving() && guest->state != "running";
}

// Where it writes, and where it reads. The start itself refuses an image whose array is unknown.
std::vector<uint32_t> arrays_needed_by(const GuestStatus& guest, const Settings& settings) {
  std::set<uint32_t> all;
  for (const LeaseRequest& lease :
       leases_of(guest, settings).value_or(std::vector<LeaseRequest>())) {
    if (lease.image_disks) all.insert(lease.image_disks->begin(), lease.image_disks->end());
  }
  return {all.begin(), all.end()};
}

std::string as_caveat(std::string_view why) {
  return std::string(cut_to(printable(why), kMaxLeaseNameBytes));
}

// A copy of a guest can stay here, paused, after its lease has moved on. It has no say over a
// rescue that waits for another QEMU. `own` is as in Changes::rescue.
Expected<> change(Client& client, wire::AboutLost request, uint64_t own,
                  const Canceller* canceller = nullptr) {
  request.own_rescue = own;
  return SharedConnection::of(client).use(canceller, [&](SharedConnection::Turn& turn) {
    return turn.await<void>([&](auto done) { return turn.core().call(request, done); });
  });
}

// A lease that this host does not hold has no definition here.
Result<> unless_unheld(const Expected<>& outcome) {
  if (outcome || outcome.error().code == ErrorCode::kOutdated) return {};
  return failure("{}", outcome.error().message);
}

Expected<> mark(const Libvirtd& libvirtd, const Changes& changes, const std::string& name,
                std::string_view why = {}) {
  const std::optional<GuestStatus> guest = libvirtd.status(name);
  if (!guest || !changes.is_running()) return {};
  await_daemon(Proxy(guest->pid));
  const wire::AboutLost request{.action = Action::kMarkChanging,
                                .lease = guest_lease(*guest),
                                .definition = {{.caveat = as_caveat(why)}}};
  return Client::connect().and_then(
      [&](Client client) { return change(client, request, changes.rescue()); });
}

Result<> undefine(const std::string& lease, uint64_t rescue) {
  const Canceller impatience(
      [deadline = host_now() + kPatienceAtTheEnd] { return host_now() > deadline; });
  return unless_unheld(Client::connect().and_then([&](Client client) {
    return change(client, {0, Action::kUndefine, lease}, rescue, &impatience);
  }));
}

std::set<std::string> targets_of(const Libvirtd& libvirtd, const std::string& guest) {
  std::set<std::string> targets;
  const DiskActivity disks = read_disk_activity(libvirtd.status_file(guest));
  for (const auto& [target, alias] : disks.aliases) targets.insert(target);
  return targets;
}

class Publisher {
 public:
  Publisher(const Libvirtd& libvirtd, const std::string& name)
      : libvirtd_(libvirtd), name_(name), changes_(libvirtd, name) {}

  // It counts as a change itself, so that any earlier publisher gives up.
  Result<> run() {
    if (Result<> begun = changes_.begin(false); !begun) return begun;
    last_change_ = changes_.count();
    changes_.end();
    if (!libvirtd_.settings().locking) return withdraw("qemu.conf turns the lock manager off");
    if (libvirtd_.lacks_preload()) return withdraw(fmt::format("{}. {}", kUnguarded, kHowToGuard));
    for (Duration rest = kQuickestTry;; rest = std::min(rest * 5 / 4, kSlowestTry)) {
      const std::optional<Result<>> outcome = attempt();
      changes_.let_in();
      // The definition must not wait for this.
      while (outcome && is_still_tagged_ && !remove_tag_of_rescue())
        std::this_thread::sleep_for(kRetryLibvirtdAfter);
      if (outcome) tag_processor();
      if (outcome) mend_persistent_definition();
      if (outcome) return *outcome;
      std::this_thread::sleep_for(rest);
    }
  }

 private:
  // For when libvirtd may change the guest's disks with no mark.
  Result<> withdraw(const std::string& why) {
    Expected<> answer = mark(libvirtd_, changes_, name_, why);
    while (!answer && answer.error().code == ErrorCode::kTimeout)
      answer = mark(libvirtd_, changes_, name_, why);
    const Result<> marked = unless_unheld(answer);
    return marked ? failure("{}", why) : marked;
  }

  // These two return nothing if it is too early.
  std::optional<Result<>> attempt() {
    changes_.hold_back();
    const std::optional<GuestStatus> guest = libvirtd_.status(name_);
    if (!guest || is_superseded(*guest)) return Result<>();
    if (changes_.is_any_unended()) {
      return failure(
          "a change of its disks was interrupted, so libvirt may not know which images it uses. "
          "Check them, and migrate or restart it");
    }
    if (has_lost_a_disk(libvirtd_, name_) && !mark_as_changing(libvirtd_, changes_, name_))
      return std::nullopt;
    if (!is_settled(*guest)) return std::nullopt;
    targets_ = targets_of(libvirtd_, name_);
    // A call that waited for us would keep a thread of libvirtd's, and virsh needs one.
    changes_.let_in();
    const Expected<std::vector<Holding>> holdings = Proxy(guest->pid).list();
    if (!holdings) return std::nullopt;
    const auto own = std::ranges::find(*holdings, guest_lease(*guest), &Holding::name);
    if (own == holdings->end()) return failure("it lacks its own lease. See tenure doctor");
    // A pause offers the lease, which keeps it off the list. A guest that came paused has made
    // none, and may still have the mark of a revert.
    if ((guest->state == "paused" || guest->stays_paused()) && !own->offered) {
      if (guest->has_no_job() && !is_unmarked_) is_unmarked_ = unmark(*guest);
      return std::nullopt;
    }
    if (may_lack_offer(*guest)) return std::nullopt;
    is_still_tagged_ = !remove_tag_of_rescue();
    Result<std::string> xml =
        output_of({virsh_, "--connect", "qemu:///system", "dumpxml", "--migratable",
                   "--security-info", "--domain", guest->uuid});
    if (xml) {
      Rebootable rebootable = with_processor_as_asked(libvirtd_, *guest, std::move(*xml));
      processor_tag_ = std::move(rebootable.tag);
      if (!is_still_tagged_) live_ = without_transient_overlays(rebootable.definition);
      return publish(*guest, std::move(rebootable.definition));
    }
    if (access(virsh_.c_str(), X_OK) != 0) return failure("{}", xml.error());
    // Nothing else would publish it once a libvirtd that hangs has recovered.
    if (++failures_ == 3) report(name_, kCannotComeBack, xml.error());
    std::this_thread::sleep_for(kRetryLibvirtdAfter);
    return std::nullopt;
  }

  // A request that has timed out may still take effect. So no change may begin before one is
  // answered.
  std::optional<Result<>> publish(const GuestStatus& guest, std::string xml) {
    const auto definition = definition_of(guest, libvirtd_.settings(), std::move(xml));
    const std::optional<Definition> wanted = definition.value_or(std::nullopt);
    Expected<Client> client = Client::connect();
    if (!client) return std::nullopt;
    changes_.hold_back();
    if (is_superseded(guest)) return Result<>();
    if (Result<> noted = changes_.note_running(); !noted) return noted;
    if (!wanted) targets_.clear();
    if (Result<> noted = changes_.note_disks(targets_); !noted) return noted;
    const Definition none{
        {.caveat = as_caveat(definition ? wire::kAsksForNoRestart : definition.error())}};
    const wire::AboutLost request{.action = wanted ? Action::kDefine : Action::kUndefine,
                                  .lease = guest_lease(guest),
                                  .definition = wanted.value_or(none)};
    const Expected<> done = change(*client, request, changes_.rescue());
    if (done) return definition.map([](const auto&) {});
    if (done.error().code == ErrorCode::kRefused) return failure("{}", done.error().message);
    return std::nullopt;
  }

  // A later start from a saved image or a copy of the XML is no rescue. False if that is yet to do.
  bool remove_tag_of_rescue() const {
    const std::optional<GuestStatus> guest = libvirtd_.status(name_);
    return !guest || guest->rescue == 0 || is_superseded(*guest) ||
           output_of({virsh_, "--connect", "qemu:///system", "metadata", "--live", "--remove",
                      "--uri", std::string(kRescueNamespace), "--domain", guest->uuid});
  }

  // If this fails, the next publication tries again.
  void tag_processor() const {
    const std::optional<GuestStatus> guest = libvirtd_.status(name_);
    if (processor_tag_.empty() || !guest || is_superseded(*guest)) return;
    std::ignore = output_of({virsh_, "--connect", "qemu:///system", "metadata", "--live", "--uri",
                             std::string(kProcessorNamespace), "--key", "tenure-cpu", "--set",
                             processor_tag_, "--domain", guest->uuid});
  }

  // If this fails, the next publication tries again. If a change comes between, so does its own.
  void mend_persistent_definition() const {
    const std::optional<GuestStatus> guest = libvirtd_.status(name_);
    if (live_.empty() || !guest || is_superseded(*guest)) return;
    if (const Result<> mended = mend_if_outdated(libvirtd_, name_, live_); !mended)
      report(name_, "has an outdated definition here", mended.error());
  }

  bool unmark(const GuestStatus& guest) {
    changes_.hold_back();
    return is_superseded(guest) || undefine(guest_lease(guest), changes_.rescue()).has_value();
  }

  bool is_superseded(const GuestStatus& guest) const {
    return changes_.count() != last_change_ || !Libvirtd::Qemu{name_, guest.pid}.runs();
  }

  bool is_settled(const GuestStatus& guest) const {
    const DiskActivity disks = read_disk_activity(libvirtd_.status_file(name_));
    const auto is_there = [&](const std::string& target) { return disks.aliases.contains(target); };
    return !guest.is_starting() && !is_yet_to_arrive(guest) && !guest.is_leaving() &&
           !guest.is_being_saved() && !guest.is_in_limbo && !disks.has_unsettled_job &&
           std::ranges::none_of(changes_.unplugs(), is_there);
  }

  const Libvirtd& libvirtd_;
  const std::string& name_;
  const std::string virsh_ = system_root() / "usr/bin/virsh";
  Changes changes_;
  uint64_t last_change_ = 0;
  std::set<std::string>
      targets_;  // From before libvirtd is asked, so they lack none of its answer.
  std::string processor_tag_;
  std::string live_;  // Its definition, unless that still had the tag of a rescue.
  int failures_ = 0;
  bool is_unmarked_ = false;
  bool is_still_tagged_ = false;
};

std::filesystem::path note_of_revert(const GuestStatus& guest) {
  return Libvirtd().notes("reverts") / guest.uuid;
}

// The generation of the guest's open rescue on this host, or 0.
Result<uint64_t> open_rescue_of(const GuestStatus& guest) {
  const auto open = Client::connect().and_then([](Client client) { return client.open_rescues(); });
  if (!open) return failure("{}", open.error().message);
  const auto found = std::ranges::find(*open, guest_lease(guest), &OpenRescue::name);
  return found != open->end() ? found->generation : 0;
}

// Whether a lost guest was started by hand, and so perhaps from another definition.
bool may_differ_from_lost(const GuestStatus& guest) {
  if (guest.rescue != 0) return false;
  const Result<uint64_t> open = open_rescue_of(guest);
  return !open || *open != 0;
}

}  // namespace

// An offer opens only after a drain. A guest that its lost array has paused is better restarted.
static bool is_suspended(const GuestStatus& guest) {
  return guest.stays_paused() && guest.reason == "user";
}

bool may_lack_offer(const GuestStatus& guest) {
  if (!is_suspended(guest)) return false;
  const std::optional<Status> seen = look_up(guest_lease(guest), default_socket_path());
  return !seen || std::ranges::none_of(seen->leases, &Status::Lease::offered);
}

bool cannot_open_offer(const GuestStatus& guest) {
  if (!is_suspended(guest)) return false;
  const std::optional<Status> seen = look_up(guest_lease(guest), default_socket_path());
  return seen && std::ranges::any_of(seen->leases, [&](const Status::Lease& own) {
           return own.holder && own.holder->host_id == seen->host_id && !own.offered;
         });
}

Result<std::optional<Definition>> definition_of(const GuestStatus& guest, const Settings& settings,
                                                std::string xml) {
  Result<std::optional<GuestFacts>> facts = facts_in(xml);
  if (!facts) return failure("{}", facts.error());
  if (!*facts) return std::nullopt;
  const Result<std::string> needs = check_portable(guest, settings, xml);
  if (!needs) return failure("{}", needs.error());
  if (xml.size() > kMaxDefinitionBytes)
    return failure("the definition is {} bytes long, and the limit is {}", xml.size(),
                   kMaxDefinitionBytes);
  (*facts)->image_disks = arrays_needed_by(guest, settings);
  (*facts)->caveat = as_caveat(*needs);
  return Definition{std::move(**facts), without_transient_overlays(std::move(xml))};
}

bool may_have_definition(const Libvirtd& libvirtd, const std::string& guest) {
  return libvirtd.settings().locking || Changes(libvirtd, guest).is_running();
}

bool has_lost_a_disk(const Libvirtd& libvirtd, const std::string& guest) {
  const std::vector<std::string> published = Changes(libvirtd, guest).disks();
  const std::set<std::string> now = targets_of(libvirtd, guest);
  return !std::ranges::all_of(published, [&](const auto& target) { return now.contains(target); });
}

Result<bool> is_to_come_back(const Libvirtd& libvirtd, const GuestStatus& guest) {
  return definition_of(guest, libvirtd.settings(), definition_in(libvirtd.status_file(guest.name)))
      .map([](const std::optional<Definition>& definition) { return definition.has_value(); });
}

Result<> publish_definition(const Libvirtd& libvirtd, const std::string& guest) {
  return may_have_definition(libvirtd, guest) ? Publisher(libvirtd, guest).run() : Result<>();
}

Result<> mark_as_changing(const Libvirtd& libvirtd, Changes& changes, const std::string& name) {
  // At a migration's switch, a mark could come before the lease and its first definition.
  for (const Time deadline = host_now() + kPatienceWithSwitch;
       changes.is_running() && is_yet_to_arrive(libvirtd.status(name));
       std::this_thread::sleep_for(kQuickestTry)) {
    if (host_now() > deadline) return failure("the guest is still arriving");
  }
  return unless_unheld(mark(libvirtd, changes, name)).and_then([&] {
    return changes.note_disks({});
  });
}

void note_revert(const GuestStatus& then) {
  if (then.rescue != 0) std::ofstream(note_of_revert(then)) << then.rescue;
}

Result<> check_rescue_is_open(const GuestStatus& guest) {
  if (guest.rescue == 0 || guest.is_arriving() || count_in(note_of_revert(guest)) == guest.rescue)
    return {};
  const Result<uint64_t> open = open_rescue_of(guest);
  if (!open) return failure("{}", open.error());
  if (*open == guest.rescue) return {};
  return failure("the <rescue> in its metadata has ended, so this definition may be stale");
}

Result<> check_not_older_than_lost(const Libvirtd& libvirtd, const GuestStatus& guest) {
  if (guest.rescue != 0 || guest.is_arriving()) return {};
  await_daemon(Proxy(guest.pid));
  const Result<uint64_t> open = open_rescue_of(guest);
  if (open.value_or(0) == 0) return open.map([](uint64_t) {});
  const Expected<Definition> lost = Client::connect().and_then(
      [&](Client client) { return client.definition(guest_lease(guest), *open); });
  const Result<> same =
      lost ? check_same_images(guest, read_definition(lost->body, libvirtd.pools()))
           : failure("{}", lost.error().message);
  if (same) return {};
  return failure(
      "it was lost with its host, and {}. If these are its newest images, run tenure lost "
      "--forget {}",
      same.error(), guest_lease(guest));
}

void remove_lost_overlays(const Libvirtd& libvirtd, const std::string& definition) {
  const std::vector<std::string> overlays = transient_overlays_of(definition);
  if (overlays.empty() ||
      open_rescue_of(read_definition(definition, libvirtd.pools())).value_or(0) == 0)
    return;
  // libvirt reports one that stays.
  for (std::error_code stays; const std::string& overlay : overlays)
    std::filesystem::remove(overlay, stays);
}

// A guest that is being rescued has its old definition. A call that began too early to mark that
// will run as soon as the start has ended.
Result<> note_start(const Libvirtd& libvirtd, const GuestStatus& guest) {
  Changes changes(libvirtd, guest.name);
  const Result<> noted = guest.rescue != 0 ? changes.note_rescue(guest.rescue) : Result<>();
  return noted.and_then([&] { return changes.note_running(); }).and_then([&] {
    const bool may_be_stale = changes.is_any_unended() || may_differ_from_lost(guest);
    return may_be_stale ? mark_as_changing(libvirtd, changes, guest.name) : Result<>();
  });
}

// The daemon refuses this unless the guest came by a migration, and has not been heard of since.
static bool start_again_if_just_arrived(const std::string& lease) {
  Expected<Client> client = Client::connect();
  if (!client) return false;
  const auto here = client->guests_here().value_or(std::vector<LostLease>());
  const auto guest = std::ranges::find(here, lease, &LostLease::name);
  return guest != here.end() && guest->parked_at == 0 &&
         change(*client, {0, Action::kUnpark, lease, guest->generation}, 0);
}

// A start that has failed leaves the definition alone, so that another host can try.
Result<> note_end(const Libvirtd& libvirtd, const std::string& guest,
                  const std::string& definition) {
  Changes changes(libvirtd, guest);
  const bool ran = changes.is_running();
  const uint64_t rescue = changes.rescue();
  changes.forget_all();
  const std::string reason = libvirtd.reason_for_end(guest);
  if (!ran) return {};
  const std::string lease = guest_lease(read_definition(definition, libvirtd.pools()));
  const bool has_failed = reason == "failed" || reason == "crashed";
  // A libvirtd that restarts gives these two for a guest that it cannot take over.
  const bool is_unasked = has_failed || reason == "daemon" || reason == "unknown";
  if (is_unasked && start_again_if_just_arrived(lease)) return {};
  return has_failed ? Result<>() : undefine(lease, rescue);
}

Result<> note_power_off(const Libvirtd& libvirtd, const std::string& name) {
  const std::optional<GuestStatus> guest = libvirtd.status(name);
  return guest && (guest->state == "running" || guest->stays_paused())
             ? undefine(guest_lease(*guest), Changes(libvirtd, name).rescue())
             : Result<>();
}

}  // namespace tenure::libvirt
