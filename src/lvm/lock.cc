#include "lvm/lock.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "libvirt/patience.h"

namespace tenure::lvm {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kGate = "-gate";

// One thread of lvmlockd serves a whole group, and releases nothing while it waits. LVM tries a few
// times more by itself.
constexpr auto kWaitForCommand = 5s;
constexpr auto kWaitForGate = 1s;

std::optional<Mode> mode_of(const std::string& lease, const Held& held) {
  const auto found = held.find(lease);
  return found != held.end() ? std::optional(found->second) : std::nullopt;
}

// A volume that is active elsewhere stays so, and is refused at once.
Expected<> take_afresh(const Lock& lock, const Account& account,
                       const std::vector<LeaseRequest>& leases) {
  if (lock.kind != Lock::Kind::kVolume) return account.hold(leases, kWaitForCommand);
  const auto hold =
      std::bind_front(lock.is_admitted ? &Account::hold_admitted : &Account::hold, account, leases);
  Expected<> held = hold(kNoWait);
  if (held) return held;
  const Error& error = held.error();
  if (error.code == ErrorCode::kUnavailable) return hold(Lock::kLongWait);
  const bool may_pass =
      error.code == ErrorCode::kBusy && (error.lease == lock.gate || !error.holder);
  return may_pass ? hold(kWaitForGate) : held;
}

// It only spares a conversion that is bound to fail the release of its lease. The ballot decides.
Expected<> check_can_convert(const std::string& lease, Mode mode, const Account& account,
                             bool is_admitted) {
  const auto refuse = [&](ErrorCode code, std::string why) {
    return tl::make_unexpected(Error{.code = code, .message = std::move(why), .lease = lease});
  };
  const std::optional<Status> seen = libvirt::look_up(lease, account.socket_path());
  if (!seen || !seen->problem.empty() || seen->leases.empty())
    return refuse(ErrorCode::kUnavailable, "its holders cannot be read");
  for (const LeaseHolder& reader : seen->leases.front().readers) {
    if (mode == Mode::kExclusive && reader.host_id != seen->host_id)
      return refuse(ErrorCode::kBusy, "it is shared by host " + reader.host_name);
  }
  const Result<> open = libvirt::check_not_cordoned(*seen);
  if (!open && !is_admitted) return refuse(ErrorCode::kRefused, open.error());
  return {};
}

Lock::Kind kind_of(const std::string& name) {
  if (name == "GLLK") return Lock::Kind::kGlobal;
  return name == Lock::kMetadataName ? Lock::Kind::kMetadata : Lock::Kind::kVolume;
}

}  // namespace

// Names that start with "tenure: " pass a cordon, and are never lost. The cluster has one global
// lock, whichever group each host believes to have it. The daemon waits for leases in the order of
// their names, so one who waits for a lock does not keep its gate.
Lock::Lock(const std::string& group, const std::string& name) : kind(kind_of(name)) {
  const std::string path =
      kind == Kind::kGlobal ? "lvm/" + name : fmt::format("lvm/{}/{}", group, name);
  lease = kind == Kind::kVolume ? path : "tenure: " + path;
  gate = fmt::format("tenure: {}{}", path, kGate);
}

std::optional<std::string> Lock::name_in(std::string_view lease) {
  if (!lease.starts_with("lvm/") && !lease.starts_with("tenure: lvm/")) return std::nullopt;
  if (lease.ends_with(kGate)) lease.remove_suffix(kGate.size());
  return std::string(lease.substr(lease.rfind('/') + 1));
}

std::optional<Mode> Lock::mode_in(const Held& held) const {
  return held.contains(lease) ? mode_of(lease, held) : mode_of(gate, held);
}

bool Lock::is_settled(const Held& held, Mode mode) const {
  if (mode_of(lease, held) != mode) return false;
  return held.contains(gate) ? keeps_gate(mode) && held.at(gate) == mode : mode == Mode::kShared;
}

// The daemon refuses a lease that is held only if that is for other image disks.
Expected<> Lock::widen(const Account& account, const Held& held, LeaseRequest like) const {
  const Mode mode = held.at(lease);
  LeaseRequest closing = like;
  closing.name = gate;
  like.name = lease;
  like.shared = mode == Mode::kShared;
  Expected<> step = account.hold({like}, kNoWait);
  if (step || step.error().code != ErrorCode::kRefused) return step;
  return check_can_convert(lease, mode, account, true)
      .and_then([&] { return account.give_back({gate}); })
      .and_then([&] { return account.hold({closing}, kLongWait); })
      .and_then([&] { return account.release({lease}); })
      .and_then([&] { return account.hold_admitted({like}, kLongWait); })
      .and_then([&] { return like.shared ? account.give_back({gate}) : Expected<>(); });
}

Expected<> Lock::become(Mode mode, const Account& account, const Held& held,
                        LeaseRequest like) const {
  const auto request = [&](const std::string& name, Mode as) {
    like.name = name;
    like.shared = as == Mode::kShared;
    return like;
  };
  const auto open_gate = [&] { return account.give_back({gate}); };
  // The gate may open though its call fails, so the conversion then counts as done.
  const auto finish = [&] {
    if (mode == Mode::kShared) (void)open_gate();
  };

  if (!mode_in(held)) {
    const Expected<> taken =
        take_afresh(*this, account, {request(lease, mode), request(gate, mode)});
    return keeps_gate(mode) ? taken : taken.and_then(open_gate);
  }
  const std::optional<Mode> before = mode_of(lease, held);
  if (before == mode && mode == Mode::kShared) return Expected<>().map(finish);

  Expected<> step = mode_of(gate, held) == Mode::kShared ? open_gate() : Expected<>();
  if (step && mode_of(gate, held) != Mode::kExclusive)
    step = account.hold({request(gate, Mode::kExclusive)}, kWaitForGate);
  if (!step || before == mode) return step;
  if (before) {
    step = check_can_convert(lease, mode, account, kind != Kind::kVolume).and_then([&] {
      return writes(*before) ? account.release({lease}) : account.give_back({lease});
    });
  }
  return step.and_then([&] { return account.hold_admitted({request(lease, mode)}, kLongWait); })
      .map(finish);
}

}  // namespace tenure::lvm
