#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "daemon/holders/peer.h"
#include "daemon/host.h"
#include "daemon/images/bundles.h"
#include "daemon/sessions/connection.h"
#include "daemon/sessions/door.h"
#include "daemon/sessions/lost_requests.h"
#include "daemon/sessions/places.h"
#include "daemon/sessions/watching.h"
#include "daemon/wards/wards.h"

namespace tenure {

// One client's requests and leases. It outlives the client's use of the socket for as long as any
// of the client's processes could write.
class Session {
 public:
  // Leases that are asked for and not yet decided.
  static constexpr size_t kMaxOpenLeases = 16384;
  // Shares take no room on the disks beyond the first, so they need a limit of their own.
  static constexpr size_t kMaxGrants = 32768;

  // The sessions of an earlier daemon whose clients may yet connect again, by token.
  using Absentees = std::map<uint64_t, Session*>;

  // `finished` runs when nothing is held and no request can come. It must not destroy the session.
  Session(EventLoop& loop, Host& host, Turns& turns, Wards& wards, Absentees& absentees,
          UnixSocket socket, std::unique_ptr<Peer> peer, std::function<void()> finished);

  // Makes this an earlier daemon's session. Its socket must be closed, and its peer that holder.
  static std::optional<HolderId> holder_in(Notebook::Note client);
  void restore(const std::string& key, Notebook::Note client, const Notebook::Notes& grants,
               const Notebook::Notes& offers, const Notebook::Notes& bundles);
  // For as long as a restored session is absent.
  void open_door(Door::Admit admit);

  // The host has expired.
  void stop_holder();
  void dismiss(const std::string& why);

 private:
  using Ending = monitor::LeaseLog::Ending;

  using Cancel = std::function<void()>;
  using Locations = std::map<uint32_t, Location>;  // By place in the call.

  struct OpenTogether {
    Cancel cancel;
    size_t leases = 0;
    std::vector<Places::Taken> places;
  };
  struct WaitedImage {
    std::string lease;
    Location location;
    bool is_named_as_one = false;  // Otherwise its path is only the lease's name.
  };
  struct OpenAcquire {
    std::map<uint32_t, Cancel> undecided;  // By place in the call.
    std::optional<OpenTogether> together;
    std::vector<wire::Decision> unsent;
    Time asked = host_now();
    StalePages::Images stale{std::in_place};    // The devices whose pages are yet to be dropped.
    std::vector<ImageFlags::Use> flagged;       // Those that may yet be read-only.
    std::map<uint32_t, WaitedImage> awaited;    // By index.
    std::map<uint32_t, std::string> were_lost;  // By index. See LostCalls::note_taker.
    std::vector<std::string> presented;         // See LostCalls::is_relisting.
    Birth granted;                              // No later than any grant in `unsent`.
  };
  struct Grant {
    Generation generation = 0;
    wire::Id request = 0;
    uint32_t index = 0;  // Its place in that request.
    bool shared = false;
    uint64_t number = 0;   // Counts this client's grants.
    Places::Taken places;  // Each share counts, or a user could fill the daemon's memory with them.
    bool has_image = true;
    bool has_value = false;  // Now or earlier.
    DiskSet image_disks = ~DiskSet();
    BlockDevice image;  // The only one that its holder writes under it, if the request said so.
    ImageWriters::File file;     // The same.
    CountedFile counted;         // The same.
    ImageFlags::Use use;         // Null unless it has a block device that its client may write.
    bool closes_device = false;  // Its end waits for that device's openers: see ImageClosing.
    MountWaits::Claim claim;     // Null if no mount keeps it.
    // The client has given it up, and the kernel may still have some of its writes.
    bool ending = false;
    bool offering = false;  // It is then to be offered, and not released.
    Offspring offspring;    // Its `given_up` is set once they are waited for.
    bool is_outlived =
        false;  // A process keeps it, perhaps for days, so no call waits for its end.
    std::vector<std::function<void()>> closings;  // Run when it has ended, or is outlived.

    Duration since() const { return claim ? claim->since : Duration(); }  // By CLOCK_MONOTONIC.
    bool writes_named_disks() const { return !shared && has_image && !image_disks.all(); }
    uint64_t device_number() const { return use ? use->image.number : image.number; }
    bool names_a_device() const { return use && image.serial != 0; }
    bool writes_one_image() const {
      return !shared && (closes_device || image.serial != 0 || file.with_name != 0);
    }
  };
  using Grants = std::multimap<std::string, Grant>;
  using Numbered = std::pair<std::string, uint64_t>;  // A grant's lease and number.
  // `outlived`: a process that the client started under it ran on after the release.
  using EndGrant = std::function<void(const std::string& lease, Grant& grant, bool outlived,
                                      const std::function<void()>& done)>;
  // How a grant is given up.
  struct Letting {
    std::optional<LateWrites::Scope> scope;  // Unset if its holder has written nothing.
    ImageWrites writes = ImageWrites::kAborted;
    bool is_abandoned = false;
    std::shared_ptr<wire::Done> reply = std::make_shared<wire::Done>();
    std::function<void()> done = [] {};
  };
  struct Won {
    WantedLease lease;  // With the image disks that it was granted.
    Generation generation = 0;
    bool was_mounted = false;  // Its image, before the grant.
    bool may_write = true;     // Its device, by the client's own rights.
  };
  using Taken = tl::expected<std::vector<Won>, Together::Refusal>;
  struct OpenOffer {
    Generation generation = 0;
    bool shared = false;
    Birth granted;  // As in the grant that was offered.
  };

  bool may_release() const;
  void note_sender(uid_t uid);
  void on_request(wire::Request& request);
  void on_ended(const std::string& fault);
  void on_exit();
  void on_guest_ended();
  void on_hung_up();
  void on_holder_gone();
  void abandon_when_unmounted(const std::string& lease, const Grant& grant);
  void abandon_after_writes(const std::vector<Numbered>& grants, const LateWrites::Scope& scope);
  void release_abandoned(const std::vector<Numbered>& grants);

  void handle(wire::Hello& hello);
  void handle(wire::Acquire& request);
  void handle(wire::Cancel& request);
  void handle(wire::Confirm& request);
  void handle(wire::Release& request);
  void handle(wire::Offer& request);
  void handle(wire::AskStatus& request);
  void handle(wire::AskMetrics& request);
  void handle(wire::Leave& request);
  void handle(wire::Fence& request);
  void handle(wire::FenceForCertain& request);
  void handle(wire::SetTimers& request);
  void handle(wire::LimitTimers& request);
  void handle(wire::RepairDisk& request);
  void handle(wire::Cordon& request);
  void handle(wire::AskEvents& request);
  void handle(wire::RecordRescue& request);
  void handle(wire::DeclareDiskGone& request);
  void handle(wire::ChangeVote& request);
  void handle(wire::ChangeDisks& request);
  void run_errand(wire::Id id, const Host::Errand& errand);
  void handle(wire::Abandon& request);
  void handle(wire::Publish& request);
  void handle(wire::Watch& request);
  void handle(wire::AboutLost& request);
  void handle(wire::ForProcess& request);
  void handle(wire::Restart& request);
  void handle(wire::Flush& request);

  static std::string new_key(EventLoop& loop);
  void note_client();
  void note_grant(const std::string& lease, const Grant& grant);
  void forget_grant(const Grant& grant);
  void note_offer(const std::string& lease);
  void end_absence();
  void carry_on(const wire::Hello& hello);
  void take_over(Session& absent);
  std::vector<bool> answer_again(const wire::Acquire& request);
  static Error forgotten_error();
  bool names_the_forgotten(const std::vector<std::string>& leases,
                           const std::vector<std::string>& offers) const;
  using Check = std::function<void(const std::string& lease, wire::Done& reply)>;
  bool is_new(wire::Id id, const std::vector<std::string>& leases,
              const std::vector<std::string>& offers, const Check& check = {});

  Result<> check_room(const wire::Acquire& request, const std::vector<bool>& settled) const;
  void acquire_each(wire::Id id, const std::vector<LeaseRequest>& leases, const Locations& images,
                    Duration wait, const std::vector<bool>& settled);
  void acquire_all(wire::Id id, const std::vector<LeaseRequest>& leases, const Locations& images,
                   Duration wait);
  Cancel take(std::vector<WantedLease> leases, Duration wait, std::function<void(Taken)> done);
  Cancel take_plain(AcquireRequest request, std::function<void(Taken)> done);
  Cancel take_all_plain(std::vector<WantedLease> leases, Duration wait,
                        std::function<void(Taken)> done);
  std::map<std::string, Generation> own_offers(const AcquireRequest& presenter) const;
  Taken keep_plain(std::vector<Won> won);
  Taken keep(std::vector<WantedLease> leases, const BundlePlan& plan);
  Result<> check_one_meaning(const std::string& name, const std::string& first) const;
  ImageFinder::Client as_client() const;
  static Locations locations_in(std::vector<wire::Located> images);
  void report_on_images(wire::AskStatus request, std::function<void(Status)> done);
  void forget_with_image(wire::Id id, const std::string& name, const std::string& image);
  void refuse_all(wire::Id id, const std::string& lease, Error error);
  Result<WantedLease> admit(const LeaseRequest& lease, const Location* image, Duration wait) const;
  std::function<void()> with_places(const std::string& lease, std::function<void()> done);
  void grant(wire::Id id, uint32_t index, const Won& won, const std::string& device);
  void claim_mounts(const std::string& lease, Grant& grant, Duration since,
                    const std::string& device);
  LateWrites::Scope scope_of_all(LateWrites::Scope scope) const;
  std::vector<BlockDevice> only_images() const;
  std::optional<wire::Written> written_or_seen(std::optional<wire::Written> said) const;
  std::vector<Grant*> pick_to_end(const std::vector<std::string>& leases,
                                  const std::vector<wire::Origin>& origins);
  void make_shares_alike(const std::string& lease);
  Grant* oldest_in_use(const std::string& lease);
  Grant* yet_to_offer(const std::string& lease);
  void release_now(const std::string& lease, const Grant& grant, ImageWrites writes,
                   wire::Done& reply, const std::function<void()>& done);
  void offer_now(const std::string& lease, const Grant& grant, wire::Done& reply,
                 const std::function<void()>& done);
  // Gives the reply an error unless that offer is open, in its user's name.
  void check_offer(const std::string& lease, wire::Done& reply) const;
  void close_offer(const std::string& lease, const std::function<void()>& done);
  void end_after_kernel(const std::string& lease, Grant& grant,
                        std::optional<LateWrites::Scope> scope, ImageWrites writes,
                        const std::shared_ptr<wire::Done>& reply,
                        const std::function<void()>& done);
  void end_grant(const std::string& lease, const Grant& grant, ImageWrites writes, bool failed,
                 wire::Done& reply, const std::function<void()>& done);
  void end_unvouched(const std::string& lease, Grant& grant, const std::function<void()>& done);
  std::optional<Birth> held_since(const AcquireRequest& asked);
  void end_with_children(const wire::Children& children, const std::vector<Numbered>& grants,
                         const EndGrant& end, const std::function<void()>& step_done);
  void end_after_offspring(const std::vector<Numbered>& grants, const Offspring& offspring,
                           const EndGrant& end, const std::function<void()>& done);
  bool may_have_unanswered_writes(const Grant& grant) const;
  bool may_have_failed_writes(const Grant& grant) const;
  Task<> finish_after_failures(Numbered which, Letting letting);
  Task<> drain_before_the_end(const std::string& lease, const Grant& grant, DiskSet disks);
  Task<> finish_after_a_drain(Numbered which, Letting letting);
  void drain_after_command(DiskSet image_disks, std::function<void()> done);
  Task<> await_drain(DiskSet disks, std::function<void()> done);
  void after_other_writers(const std::string& lease, const Grant& grant,
                           const std::function<void()>& found, const std::function<void()>& ended);
  void end_after_writers(const std::string& lease, Grant& grant,
                         const std::optional<LateWrites::Scope>& scope, ImageWrites writes,
                         const std::shared_ptr<wire::Done>& reply,
                         const std::function<void()>& done);
  static Error no_offer_error();
  static void note_outlived(Grant& grant);
  void answer_before_the_end(const Numbered& which, wire::Done& reply,
                             const std::function<void()>& done);
  void after_kernel(const std::string& lease, const Grant& grant,
                    std::optional<LateWrites::Scope> scope,
                    const std::function<void(bool failed)>& ended);
  void finish_ending(const Numbered& which, ImageWrites writes, bool failed, wire::Done& reply,
                     const std::function<void()>& done);
  Task<> end_with_device(Numbered which, Letting letting);
  Task<> await_writers(Numbered which, std::function<void()> found);
  Task<bool> await_kernel(Numbered which, std::optional<LateWrites::Scope> scope);
  bool has_only_counted_images() const;
  void resume_releases();
  static std::function<void()> with_closings(const Grant& grant, std::function<void()> done);
  Grant& add_grant(std::string lease, Grant grant);
  Grants::iterator find_grant(const std::string& lease, uint64_t number);
  std::optional<Grant> take_out(const std::string& lease, uint64_t number);
  void end_undecided(wire::Id id, const Error& error);
  void end_all_undecided(const Error& error);
  void queue(wire::Id id, wire::Decision decision);
  static bool reads_any_device(const Grant& grant);
  static void prepare_to_answer(OpenAcquire& open, const Grant& grant);
  Task<> prepare_once_writable(wire::Id id, std::vector<ImageFlags::Use> uses);
  void watch_waiters(wire::Id id, const std::vector<LeaseRequest>& leases, const Locations& images);
  Task<> refuse_waiters_with_open_images();
  bool may_have_open(const Location& image) const;
  Task<> refuse_waiter(wire::Id id, uint32_t index);
  void note_takers(Taker taker);
  void prepare_decisions(wire::Id id);
  void send_decisions(wire::Id id, size_t most = SIZE_MAX);
  Result<> check_held(const std::vector<std::string>& leases);
  std::function<void()> answer_after(size_t steps, const std::shared_ptr<wire::Done>& reply);
  void log_end(const std::string& lease, Ending ending);
  void release_unasked(
      const std::string& lease, uint64_t number, ImageWrites writes,
      std::function<void()> done = [] {});
  void refuse_if_failed(wire::Id id, const Result<>& result);
  // Returns whether it did.
  bool refuse_if_expired(wire::Id id);
  Result<> check_privileged() const;

  EventLoop& loop_;
  Host& host_;
  Turns& turns_;
  Wards& wards_;
  Absentees& absentees_;
  std::unique_ptr<Peer> peer_;
  std::function<void()> finished_;
  bool greeted_ = false;
  wire::Id last_heard_ = 0;
  bool ended_ = false;  // No request can come.
  bool flushing_ = false;
  bool watches_waiters_ = false;
  std::string guest_;               // As in the last wire::Acquire.
  bool is_admitted_ = false;        // The same.
  bool has_run_a_command_ = false;  // It cannot speak for what that has left behind.
  std::map<wire::Id, OpenAcquire> acquires_;
  size_t open_leases_ = 0;
  // Each share is a grant of its own, and the oldest comes first.
  Grants held_;
  std::map<uint64_t, Grants::iterator> by_number_;
  std::vector<Numbered> unmounted_;  // Abandoned, and next to wait for the holder's writes.
  // Not released yet, but perhaps taken. The client no longer writes for these.
  std::map<std::string, OpenOffer> offered_;
  Watching watches_{host_, [this](const wire::Reply& reply) { connection_.send(reply); }};
  LostRequests lost_{loop_.scheduler(), host_,
                     [this](const wire::Reply& reply) { connection_.send(reply); }};
  Places places_;

  std::string key_ = new_key(loop_);  // Of its notes.
  Bundles bundles_{host_, key_, [this](const std::string& name) {
                     return held_.contains(name) || offered_.contains(name);
                   }};
  bool noted_ = false;
  bool absent_ = false;
  uint64_t token_ = 0;
  uint64_t door_number_ = 0;
  std::unique_ptr<Door> door_;
  uint64_t grants_made_ = 0;
  wire::Id resent_ = 0;            // Requests up to this one were first sent to an earlier daemon.
  wire::Id last_given_up_ = 0;     // The last Release or Offer.
  wire::Id given_up_before_ = 0;   // The last that an earlier daemon did.
  std::vector<uint64_t> sockets_;  // The client's ends, by inode.
  std::vector<uint64_t> old_sockets_;  // Those that led to earlier daemons.

  Connection connection_;
  Tasks tasks_;
  Lifetime lifetime_;
};

}  // namespace tenure
