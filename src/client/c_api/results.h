#pragma once

// What the C interface hands out. Each is freed by its function in tenure.h.

#include "tenure/lost.h"
#include "tenure/tenure.h"
#include "tenure/types.h"

namespace tenure::c_api {

tenure_holder* hand_out(Leader leader);
tenure_lease* hand_out(Status::Lease lease);
tenure_loss* hand_out(Loss loss);
tenure_lost_list* hand_out(LostList list);
tenure_definition* hand_out(Definition definition);
// Without memory for the details, it still has the code.
tenure_error* hand_out(Error error) noexcept;

}  // namespace tenure::c_api
