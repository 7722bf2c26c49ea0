// The calls of tenure.h, each a thin wrapper around Client's.

#include <pthread.h>

#include <algorithm>

#include "client/batches.h"
#include "client/c_api/arguments.h"
#include "client/c_api/results.h"
#include "client/errors.h"
#include "client/no_thread_cancel.h"
#include "client/scopes.h"
#include "tenure/client.h"

using namespace tenure;
using namespace tenure::c_api;

// NOLINTBEGIN(readability-identifier-naming): C's names.
struct tenure_client : Client {
  explicit tenure_client(Client client) : Client(std::move(client)) {}
};
struct tenure_canceller : Canceller {
  using Canceller::Canceller;
};
// NOLINTEND(readability-identifier-naming)

static_assert(TENURE_BUSY == static_cast<int>(ErrorCode::kBusy) &&
              TENURE_INTERNAL == static_cast<int>(ErrorCode::kInternal));

namespace {

Error error_from(ErrorCode code, const std::exception& thrown) noexcept try {
  return {code, thrown.what()};
} catch (const std::bad_alloc&) {
  return {code, "out of memory"};  // Too short to need any.
}

template <typename Call>
Expected<> without_exceptions(Call call) noexcept try {
  return call();
} catch (const BadArgument& thrown) {
  return tl::make_unexpected(error_from(ErrorCode::kRefused, thrown));
} catch (const std::exception& thrown) {
  return tl::make_unexpected(error_from(ErrorCode::kInternal, thrown));
}

int report(Error failure, tenure_error** error) noexcept {
  const int code = static_cast<int>(failure.code);
  if (error != nullptr) *error = hand_out(std::move(failure));
  return code;
}

// Neither an exception nor a thread's cancellation unwinds into C.
template <typename Call>
Expected<> shielded(Call call) noexcept {
  const NoThreadCancel whole;
  return without_exceptions(call);
}

template <typename Call>
int run(tenure_error** error, Call call) noexcept {
  if (error != nullptr) *error = nullptr;
  Expected<> result = shielded(call);
  return result ? TENURE_OK : report(std::move(result.error()), error);
}

Client& use(tenure_client* client) { return given(client, "the client"); }

// A count that is out of range may not be the array's length either.
template <typename T>
void clear(T* outputs, size_t count) noexcept {
  if (outputs != nullptr && count <= wire::kMaxLeasesPerCall) std::fill_n(outputs, count, T());
}

// Runs a call whose result `store` puts in the caller's `count` outputs.
template <typename Output, typename Call, typename Store>
int run_into(Output* outputs, size_t count, tenure_error** error, Call call, Store store) noexcept {
  clear(outputs, count);
  return run(error, [&] {
    given(outputs, "the place for the result");
    return call().map(store);
  });
}

template <typename Output, typename Call>
int run_into(Output* output, tenure_error** error, Call call) noexcept {
  return run_into(output, 1, error, call, [output](auto&& result) {
    if constexpr (std::is_same_v<Output, uint64_t>) {
      *output = result;
    } else {
      *output = hand_out(std::forward<decltype(result)>(result));
    }
  });
}

template <typename Call>
int run_into_states(tenure_lease** states, size_t count, tenure_error** error, Call call) noexcept {
  return run_into(states, count, error, call, [&](std::vector<Status::Lease>&& found) {
    std::vector<std::unique_ptr<tenure_lease, void (*)(tenure_lease*)>> all;
    all.reserve(count);
    for (size_t i = 0; i < count; ++i)
      all.emplace_back(hand_out(std::move(found.at(i))), tenure_lease_free);
    for (size_t i = 0; i < count; ++i) states[i] = all[i].release();
  });
}

}  // namespace

const char* tenure_version(void) { return TENURE_VERSION; }

const char* tenure_code_name(int code) {
  if (code == TENURE_OK) return "ok";
  return code > 0 && code <= UINT8_MAX ? name_of(static_cast<ErrorCode>(code)) : "unknown";
}

int tenure_connect(const char* socket_path, tenure_client** client, tenure_error** error) {
  return run_into(
      client, 1, error,
      [&] { return Client::connect(socket_path != nullptr ? socket_path : default_socket_path()); },
      [&](Client&& connected) { *client = new tenure_client(std::move(connected)); });
}

void tenure_close(tenure_client* client) {
  shielded([client] {
    delete client;
    return Expected<>();
  });
}

int tenure_canceller_new(int (*give_up)(void*), void* context, tenure_canceller** canceller,
                         tenure_error** error) {
  clear(canceller, 1);
  return run(error, [&] {
    tenure_canceller*& made = given(canceller, "the place for the result");
    made = give_up == nullptr ? new tenure_canceller()
                              : new tenure_canceller([=] { return give_up(context) != 0; });
    return Expected<>();
  });
}

void tenure_cancel(tenure_canceller* canceller) {
  if (canceller != nullptr) canceller->cancel();
}

void tenure_canceller_free(tenure_canceller* canceller) {
  shielded([canceller] {
    delete canceller;
    return Expected<>();
  });
}

int tenure_acquire(tenure_client* client, const tenure_request* lease, uint64_t wait_us,
                   const tenure_canceller* canceller, uint64_t* generation, tenure_error** error) {
  return run_into(generation, error, [&] {
    return batches::acquire_each(use(client), to_requests(lease, 1), to_wait(wait_us), canceller)
        .at(0);
  });
}

int tenure_acquire_all(tenure_client* client, const tenure_request* leases, size_t count,
                       uint64_t wait_us, const tenure_canceller* canceller, uint64_t* generations,
                       tenure_error** error) {
  return run_into(
      generations, count, error,
      [&] {
        return batches::acquire_all(use(client), to_requests(leases, count), to_wait(wait_us),
                                    canceller);
      },
      [&](const std::vector<uint64_t>& granted) { std::ranges::copy(granted, generations); });
}

int tenure_acquire_each(tenure_client* client, const tenure_request* leases, size_t count,
                        uint64_t wait_us, const tenure_canceller* canceller, uint64_t* generations,
                        tenure_error** errors) {
  clear(generations, count);
  clear(errors, count);
  int first = TENURE_OK;
  Expected<> ran = shielded([&] {
    given(generations, "the place for the result");
    Grants grants =
        batches::acquire_each(use(client), to_requests(leases, count), to_wait(wait_us), canceller);
    std::ranges::copy(grants.generations, generations);
    for (auto& [index, error] : grants.errors) {
      const int code = report(std::move(error), errors != nullptr ? &errors[index] : nullptr);
      if (first == TENURE_OK) first = code;
    }
    return Expected<>();
  });
  return ran ? first : report(std::move(ran.error()), count > 0 ? errors : nullptr);
}

int tenure_release(tenure_client* client, const char* const* leases, size_t count, uint32_t flags,
                   const tenure_canceller* canceller, tenure_error** error) {
  return run(error, [&] {
    return batches::release(use(client), to_release({to_views(leases, count)}, flags),
                            to_writes(flags), to_ends(flags), canceller);
  });
}

int tenure_release_grants(tenure_client* client, const char* const* leases,
                          const uint64_t* generations, size_t count, uint32_t flags,
                          const tenure_canceller* canceller, tenure_error** error) {
  return run(error, [&] {
    return batches::release(use(client), to_release(to_picks(leases, generations, count), flags),
                            to_writes(flags), to_ends(flags | TENURE_GRANTS_FIRST), canceller);
  });
}

int32_t tenure_enter_scope() { return tenure::scopes::enter(); }

void tenure_leave_scope(int32_t scope) { tenure::scopes::leave(scope); }

int tenure_offer_grants(tenure_client* client, const char* const* leases,
                        const uint64_t* generations, size_t count,
                        const tenure_canceller* canceller, tenure_error** error) {
  return run(error, [&] {
    return batches::offer(use(client), to_picks(leases, generations, count), canceller);
  });
}

int tenure_offer(tenure_client* client, const char* const* leases, size_t count,
                 const tenure_canceller* canceller, tenure_error** error) {
  return run(error,
             [&] { return batches::offer(use(client), {to_views(leases, count)}, canceller); });
}

int tenure_who_holds(tenure_client* client, const char* const* leases, size_t count,
                     const tenure_canceller* canceller, tenure_lease** states,
                     tenure_error** error) {
  return run_into_states(states, count, error,
                         [&] { return use(client).who_holds(to_names(leases, count), canceller); });
}

int tenure_who_holds_images(tenure_client* client, const char* const* paths, size_t count,
                            const tenure_canceller* canceller, tenure_lease** states,
                            tenure_error** error) {
  return run_into_states(states, count, error, [&] {
    return use(client).who_holds_images(to_names(paths, count), canceller);
  });
}

int tenure_time_left(tenure_client* client, const tenure_canceller* canceller,
                     uint64_t* time_left_us, tenure_error** error) {
  return run_into(time_left_us, error, [&] {
    return use(client).time_left(canceller).map([](auto left) { return left.count(); });
  });
}

int tenure_await_loss(tenure_client* client, uint64_t notice_us, uint64_t wait_us,
                      const tenure_canceller* canceller, tenure_loss** loss, tenure_error** error) {
  return run_into(loss, error, [&] {
    return use(client).await_loss(to_wait(notice_us), to_wait(wait_us), canceller);
  });
}

int tenure_campaign(tenure_client* client, const char* election, const void* value,
                    size_t value_size, uint64_t wait_us, const tenure_canceller* canceller,
                    uint64_t* term, tenure_error** error) {
  return run_into(term, error, [&] {
    return use(client).campaign(to_name(election), to_value(value, value_size), to_wait(wait_us),
                                canceller);
  });
}

int tenure_campaign_with(tenure_client* client, const tenure_request* election, uint64_t wait_us,
                         const tenure_canceller* canceller, uint64_t* term, tenure_error** error) {
  return run_into(term, error, [&] {
    wire::Packed one = to_requests(election, 1);
    return check_election(one.name(0), one.item(0).shared).and_then([&] {
      return batches::acquire_each(use(client), std::move(one), to_wait(wait_us), canceller).at(0);
    });
  });
}

int tenure_publish_grant(tenure_client* client, const char* election, uint64_t term,
                         const void* value, size_t value_size, const tenure_canceller* canceller,
                         tenure_error** error) {
  return run(error, [&] {
    return use(client).publish(to_name(election), term, to_value(value, value_size), canceller);
  });
}

int tenure_publish(tenure_client* client, const char* election, const void* value,
                   size_t value_size, const tenure_canceller* canceller, tenure_error** error) {
  return run(error, [&] {
    return use(client).publish(to_name(election), to_value(value, value_size), canceller);
  });
}

int tenure_resign(tenure_client* client, const char* election, const tenure_canceller* canceller,
                  tenure_error** error) {
  return run(error, [&] { return use(client).resign(to_name(election), canceller); });
}

int tenure_leader(tenure_client* client, const char* election, const tenure_canceller* canceller,
                  tenure_holder** leader, tenure_error** error) {
  return run_into(leader, error, [&] { return use(client).leader(to_name(election), canceller); });
}

int tenure_watch(tenure_client* client, const char* election, uint64_t seen_term,
                 const void* seen_value, size_t seen_value_size, uint64_t wait_us,
                 const tenure_canceller* canceller, tenure_holder** leader, tenure_error** error) {
  return run_into(leader, error, [&] {
    Leader seen;
    if (seen_term != 0)
      seen = {.generation = seen_term, .value = to_value(seen_value, seen_value_size)};
    return use(client).watch(to_name(election), seen, to_wait(wait_us), canceller);
  });
}

int tenure_lost(tenure_client* client, const tenure_canceller* canceller, tenure_lost_list** list,
                tenure_error** error) {
  return run_into(list, error, [&] { return use(client).lost({}, canceller); });
}

int tenure_watch_lost(tenure_client* client, uint64_t seen, uint64_t wait_us,
                      const tenure_canceller* canceller, uint64_t* token, tenure_error** error) {
  return run_into(token, error, [&] {
    return use(client).watch_estates(seen, to_wait(wait_us), canceller).map(&Estates::token);
  });
}

int tenure_forget(tenure_client* client, const char* lease, const tenure_canceller* canceller,
                  tenure_error** error) {
  return run(error, [&] { return use(client).forget(to_name(lease), canceller); });
}

int tenure_define(tenure_client* client, const char* lease, uint64_t generation,
                  const tenure_guest* guest, const void* body, size_t body_size,
                  const tenure_canceller* canceller, tenure_error** error) {
  return run(error, [&] {
    return use(client).define(to_name(lease), generation,
                              {to_guest(guest), to_value(body, body_size)}, canceller);
  });
}

int tenure_read_definition(tenure_client* client, const char* lease, uint64_t generation,
                           const tenure_canceller* canceller, tenure_definition** definition,
                           tenure_error** error) {
  return run_into(definition, error,
                  [&] { return use(client).definition(to_name(lease), generation, canceller); });
}

int tenure_rescue(tenure_client* client, const char* lease, uint64_t lost_generation,
                  uint32_t image_disks, uint64_t wait_us, const tenure_canceller* canceller,
                  uint64_t* generation, tenure_error** error) {
  return run_into(generation, error, [&] {
    const LostLease lost{.name = to_name(lease),
                         .generation = lost_generation,
                         .image_disks = to_disks(image_disks)};
    return use(client).rescue(lost, to_wait(wait_us), canceller);
  });
}

int tenure_mark_changing(tenure_client* client, const char* lease, uint64_t generation,
                         const tenure_canceller* canceller, tenure_error** error) {
  return run(error,
             [&] { return use(client).mark_changing(to_name(lease), generation, canceller); });
}

int tenure_undefine(tenure_client* client, const char* lease, uint64_t generation,
                    const tenure_canceller* canceller, tenure_error** error) {
  return run(error, [&] { return use(client).undefine(to_name(lease), generation, canceller); });
}

int tenure_settle(tenure_client* client, const char* lease, uint64_t generation,
                  const tenure_canceller* canceller, tenure_error** error) {
  return run(error, [&] { return use(client).settle(to_name(lease), generation, canceller); });
}

int tenure_give_back(tenure_client* client, const char* lease, uint64_t generation,
                     const tenure_canceller* canceller, tenure_error** error) {
  return run(error, [&] { return use(client).give_back(to_name(lease), generation, canceller); });
}
