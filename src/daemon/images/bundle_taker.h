#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "daemon/images/bundle_plan.h"
#include "daemon/images/relays.h"

namespace tenure {

// Takes the bundles of one call from a Node, all or none, by the rules of images/leases.h.
// Nobody hears of a grant until all are held, so giving one back needs no drain.
class BundleTaker {
 public:
  struct Order {
    std::vector<WantedLease> leases;  // Only one, if it presents a generation.
    Duration wait{};
    ImageFinder::Client client;
    // For a client that takes its own offer back: the generation of each lease that it offered.
    std::map<std::string, Generation> own_offers;
  };
  using Outcome = tl::expected<BundlePlan, Together::Refusal>;

  BundleTaker(Scheduler& scheduler, Node& node, Together& together, ImageFinder& finder,
              Relays& relays)
      : scheduler_(scheduler), node_(node), together_(together), finder_(finder), relays_(relays) {}

  // `done` runs from Scheduler::run. Returns a call that cancels it, and leaves nothing held.
  std::function<void()> take(Order order, std::function<void(Outcome)> done);

 private:
  struct Call;
  using Shared = std::shared_ptr<Call>;
  using Refused = std::optional<Together::Refusal>;

  Task<std::vector<ImageFinder::Found>> find_images(Shared call);
  void tell_relinked_image_apart(Call& call, size_t index) const;
  Task<> serve(Shared call, std::function<void(Outcome)> done);
  Task<Refused> agree_on_names(Shared call, std::vector<ImageFinder::Found> images);
  Task<Refused> check_storage(Shared call, ImageFinder::Check check);
  Task<Refused> take_all(Shared call);
  Task<Refused> take_afresh(Shared call);
  bool is_rescue(const Call& call, size_t place) const;
  Task<Refused> try_each(Shared call, std::vector<size_t> images, std::vector<size_t> names);
  Task<bool> outwait_a_taker(Shared call, size_t place, Duration patience);
  Task<Refused> await_part(Shared call, size_t place, Duration wait);
  Task<Refused> take_images(Shared call, std::vector<size_t> places);
  Task<Refused> take_together(Shared call, std::vector<size_t> places, Duration wait);
  Task<Refused> confirm(Shared call);
  Task<> find_presented_alias(Shared call, size_t aliases);
  Task<Refused> follow_offer(Shared call);
  Task<bool> giver_shares_image(Shared call);
  Task<Refused> find_companions_offers(Shared call);
  Task<Refused> find_offer(Shared call, size_t place);
  Task<bool> may_present_first(Shared call);
  Task<Refused> present_companion(Shared call, size_t place);
  Task<Refused> present(Shared call, size_t place);
  Task<Refused> pass_through(Shared call, Together::Refusal mark, std::string rival, Duration wait);
  Task<std::vector<LeaseStatus>> look_at(Shared call, std::vector<std::string> leases);
  Task<> name_the_image(Shared call, Together::Refusal& refusal);
  void note_win(Call& call, size_t place);
  void give_back(const Shared& call, size_t place);
  void give_back_all(const Shared& call);

  Scheduler& scheduler_;
  Node& node_;
  Together& together_;
  ImageFinder& finder_;
  Relays& relays_;
  Tasks tasks_;
};

}  // namespace tenure
