#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "daemon/holders/peer.h"
#include "daemon/host.h"
#include "daemon/wards/departure.h"
#include "daemon/wards/reservations.h"

namespace tenure {

// A process whose leases another process manages, as libvirtd does for QEMU. See tenure/proxy.h.
//
// Unlike a client, it counts as a writer of the leases that it has offered: QEMU says that it has
// stopped before its writes have ended, and runs block jobs while paused. Nor can it vouch that
// none of them has failed, so its handovers are drained for, unless a Departure shows that there
// is no need: see ward_drains.cc.
//
// A ward may be an *account* in place of a process: see client/account.h. That never ends.
class Ward {
 public:
  using Answer = std::function<void(Expected<>)>;
  struct Use {
    bool is_new = false;
    std::map<std::string, BlockDevice> devices;  // Of the images that are block devices, by lease.
    std::map<std::string, Location> files;       // The same for files that it is to have to itself.
    uint64_t token =
        0;  // Names the call, which is sent again if the daemon restarts. 0 if unknown.
    bool believes_clean_offers = false;    // See Proxy::take_over.
    bool is_admitted = false;              // See Proxy::admitted.
    std::string guest;                     // See Proxy::for_guest.
    std::optional<Definition> definition;  // See Proxy::bringing.
  };

  // `idle` runs whenever the ward has nothing and awaits nothing. It must not destroy the ward.
  Ward(EventLoop& loop, Host& host, IoThreads& threads, Reservations& reservations,
       std::unique_ptr<Peer> peer, std::function<void()> idle, std::string account = "");

  Peer& peer() { return *peer_; }
  bool is_idle() const { return leases_.empty() && !hold_ && released_.empty() && leavings_ == 0; }
  // It leaves out what a hold has taken and may yet give back.
  std::vector<Holding> holdings() const;

  // Runs `change` once no hold is open, in order. Returns false if too many are waiting.
  bool in_turn(std::function<void()> change);
  // Call these only from a change.
  void hold(const std::vector<LeaseRequest>& leases, const Use& use, Duration wait, Answer answer);
  void prepare_to_leave(std::vector<Location> images, Duration wait, const Answer& answer);
  void offer_all(bool stays_listed, Answer answer);
  void unlist_offers();
  void take_back(uint64_t token, Duration wait, Answer answer);
  void release(const std::vector<LeaseRequest>& leases, Answer answer);
  // An account's release. `unused` is the caller's word that no write under them has failed.
  void release_now(const std::vector<LeaseRequest>& leases, bool unused, const Answer& answer);

  // Takes up one of an earlier daemon's leases, from the rest of its note.
  void restore(const std::string& name, Notebook::Note rest);
  void restore_release(const std::string& name, Notebook::Note rest);
  void resume_releases();
  // The host has expired.
  void stop();

 private:
  // What a lease guards, as its request said.
  struct Guarded {
    enum class Kind : uint8_t { kAnything, kDevice, kOtherImage, kNamedImages };
    Kind kind = Kind::kAnything;
    BlockDevice device;
    std::string value;  // An offer has none, so it is kept for taking that back.
    bool is_alias = false;
    ImageWriters::File file;
    CountedFile counted;
  };
  struct Lease {
    Generation generation = 0;
    std::optional<DiskSet> image_disks;
    bool shared = false;
    bool offered = false;   // Other hosts can see the offer.
    bool outdated = false;  // The offer was taken. That is kept in mind, so that it stays refused.
    bool was_taken_back = false;  // Only to be released. Its manager never had this generation.
    bool pinned = false;
    bool closing = false;  // It will be released, once its writes have ended and any offer is back.
    uint64_t first_use = 0;  // The token of the call that took it.
    // The token of the hold that last took it, until one for it succeeds: see undo_earlier_attempt.
    uint64_t taken_by = 0;
    bool was_offer = false;                      // Before that hold.
    std::vector<std::function<void()>> repeats;  // Of its release, while it is closing.
    // Each is kNever, or the time since which its image disks must drain.
    Time offer_after = kNever;  // Before an offer that has been asked for is opened.
    Time use_after = kNever;    // Before a hold succeeds, as it was another process's offer.
    // Whoever waited for an offer that never opened may present this generation until then.
    Time awaited_until = kLongAgo;
    Time offered_at = kLongAgo;
    Time granted_at = kLongAgo;
    Guarded guarded;

    bool is_offering() const { return offer_after != kNever; }
  };
  // A ballot that has won another process's offer, and can still leave that open.
  struct Winner {
    Time drain_since;
    std::function<void()> go_on;  // Empty once it has been called.
  };
  // A block device that it writes under its leases.
  struct Device {
    ImageFlags::Use use;
    bool is_closing = false;
    std::set<std::string> awaited_by;  // The leases that end with it.
    std::optional<ImageClosing::Outcome> closed;
  };
  struct OpenHold {
    std::vector<AcquireRequest> fresh;
    std::vector<AcquireRequest> presented;  // With those that are reserved here.
    std::vector<std::string> used_twice;
    std::set<std::string> widened;  // Those among `presented` that were held: see plan.
    Answer answer;
    uint64_t token = 0;
    Time asked;
    Time won = asked;                                   // The last of another process's offers.
    std::map<std::string, Node::RequestId> presenting;  // Those that are undecided.
    Duration wait{};
    std::vector<std::string> names;
    void (Ward::*next)() = nullptr;  // The step that waits for a drain, if one does.
    std::optional<Error> error;
    std::map<std::string, Guarded> guarded;
    bool believes_clean_offers = false;
    bool is_admitted = false;
    std::set<std::string> invited;  // Those among `names` that are reserved for this ward.
    std::map<std::string, Winner> winners;
    std::optional<Definition> definition;
    std::shared_ptr<Time> defined_by;  // When it goes on, once that is being written.
  };

  static tl::unexpected<Error> refuse(const std::string& lease, std::string why);

  bool has_other_use(const std::string& name, const Use& use) const;
  Expected<> plan(const LeaseRequest& lease, Duration wait, OpenHold& hold) const;
  void begin_hold(Duration wait);
  void take_fresh(Duration wait);
  void take_presented();
  void note_winner(const std::string& name, std::function<void()> go_on);
  void await_winners();
  Time givers_check_since() const;
  void wait_for_giver(const std::string& undrained, void (Ward::*next)());
  void await_givers_writes();
  void await_relisting();
  void await_definition();
  void fail_hold(const std::string& lease, AcquireResult refusal);
  void give_back(const std::string& name);
  void undo_hold();
  void undo_earlier_attempt(uint64_t token);
  void undo_abandoned_holds();
  std::vector<Holding> all_holdings() const;
  void end_hold();
  void run_changes();

  // Call it after each change to one of `leases_`.
  void note(const std::string& name);
  std::string name_in_notes() const;
  std::string key_of(const std::string& name) const;
  void note_release(const std::string& name, Generation generation);
  void note_grant(const AcquireRequest& request, Generation generation, bool clean = false);
  void offer(const std::string& name);
  void open_offer(const std::string& name, bool clean);
  // The times of a handover are given for the default drain, and grow by this with a longer one.
  // Until the drain is known, a taker assumes the least and a giver the most.
  Duration takers_extra() const { return host_.drain().value_or(kDrain) - kDrain; }
  Duration givers_extra() const { return host_.drain().value_or(kMostDrain) - kDrain; }
  bool has_drained(const Lease& lease, Time since);
  void open_drained_offers();
  Task<> leave_if_alone(std::vector<Location> images, Duration wait, Answer answer);
  void begin_departure(std::vector<Location> images, Duration wait, const Answer& answer);
  void open_clean_offers(Time looked);
  void forget_departure(const std::string& why);
  void check_beside_giver();
  void note_handover(Lease& lease);
  void follow_drains();
  bool await_own_offers();
  static Guarded guarded_by(const LeaseRequest& lease, const Use& use);
  std::vector<BlockDevice> images_under(const Lease& lease) const;
  static bool writes_device(const std::string& name, const Lease& lease);
  static bool writes_file(const Lease& lease);
  std::vector<std::string> leases_on(const BlockDevice& image) const;
  void follow_device(const std::string& name, bool is_new);
  Task<> go_on_once_writable(ImageFlags::Use use);
  bool are_devices_writable() const;
  std::shared_ptr<Device> begin_closing(const BlockDevice& image);
  Task<> close_device(std::shared_ptr<Device> device);
  Task<> await_writes(DiskSet image_disks, std::vector<BlockDevice> images, Delay explain);
  Task<> outwait_other_writers(ImageWriters::Query image, DiskSet image_disks, Delay explain);
  Task<std::string> find_other_writer();
  Task<> close_after_writes(std::string name, std::function<void()> done);
  void log_grant(const std::string& name, bool resumed);
  void give_up(const std::string& name, const std::function<void()>& done);
  void close(const std::string& name, const std::function<void()>& done);
  void release_held(const std::string& name, ImageWrites writes, const std::function<void()>& done);
  bool is_invited_to(const std::string& name, const Use& use) const;
  void leave_reserved(const std::string& name, ImageWrites writes,
                      const std::function<void()>& done);
  void forget(const std::string& name);
  void on_gone();
  bool has_crashed() const { return peer_->wait_status().value_or(0) != 0; }
  void log_crash();
  Time outlives_ward_until(const Lease& lease) const;
  void give_up_what_is_due();

  EventLoop& loop_;
  Host& host_;
  IoThreads& threads_;
  Reservations& reservations_;
  std::unique_ptr<Peer> peer_;
  std::function<void()> idle_;
  std::string account_;
  std::map<std::string, Lease> leases_;
  // The last grant of each lease that it released, and nobody took over. A manager still presents
  // one for a device that was unplugged and plugged in again during a pause.
  std::map<std::string, Generation> released_;
  std::vector<std::string> closing_;  // Those whose releases an earlier daemon began.
  std::map<BlockDevice, std::shared_ptr<Device>> devices_;
  Signal closed_{loop_.scheduler()};
  std::optional<OpenHold> hold_;
  size_t leavings_ = 0;  // Calls of leave_if_alone.
  std::optional<Departure> departure_;
  std::deque<std::function<void()>> changes_;
  bool gone_ = false;
  Time gone_at_;
  bool awaits_quiet_ = false;
  Time quiet_since_ = kNever;  // When the kernel had ended the writes of a process that has gone.
  Alarm close_offers_{loop_.io(), [this] { give_up_what_is_due(); }};
  Alarm give_up_on_holds_{loop_.io(), [this] { undo_abandoned_holds(); }};
  Alarm look_at_drains_{loop_.io(), [this] { follow_drains(); }};
  Alarm check_beside_giver_{loop_.io(), [this] { check_beside_giver(); }};
  Tasks tasks_;
};

}  // namespace tenure
