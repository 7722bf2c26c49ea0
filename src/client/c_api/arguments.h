#pragma once

// From C's arguments to the C++ interface's. These throw BadArgument.

#include <stdexcept>

#include "client/holdings.h"
#include "tenure/lost.h"
#include "tenure/tenure.h"
#include "tenure/types.h"
#include "wire/packed.h"

namespace tenure::c_api {

struct BadArgument : std::invalid_argument {
  using std::invalid_argument::invalid_argument;
};

template <typename T>
T& given(T* pointer, const char* what) {
  if (pointer == nullptr) throw BadArgument(std::string(what) + " is NULL");
  return *pointer;
}

std::chrono::microseconds to_wait(uint64_t wait_us);
std::string to_name(const char* name);
std::string to_value(const void* value, size_t size);
std::vector<uint32_t> to_disks(uint32_t mask);
GuestFacts to_guest(const tenure_guest* guest);
Writes to_writes(uint32_t flags);
Picks to_release(Picks picks, uint32_t flags);
Ends to_ends(uint32_t flags);
std::vector<std::string> to_names(const char* const* names, size_t count);
std::vector<std::string_view> to_views(const char* const* names, size_t count);
Picks to_picks(const char* const* names, const uint64_t* generations, size_t count);
wire::Packed to_requests(const tenure_request* requests, size_t count);

}  // namespace tenure::c_api
