// The rest of sanlock's calls, for programs that find this library in its place.
// They read no argument, so they need not declare any.

#include <cstddef>

#include "libvirt/failure.h"

using tenure::libvirt::not_for_this_program;

#define TENURE_UNSUPPORTED(call) \
  extern "C" int call() { return not_for_this_program(#call); }

TENURE_UNSUPPORTED(sanlock_add_lockspace)
TENURE_UNSUPPORTED(sanlock_args_to_state)
TENURE_UNSUPPORTED(sanlock_create_resource)
TENURE_UNSUPPORTED(sanlock_delete_resource)
TENURE_UNSUPPORTED(sanlock_end_event)
TENURE_UNSUPPORTED(sanlock_examine)
TENURE_UNSUPPORTED(sanlock_format_rindex)
TENURE_UNSUPPORTED(sanlock_get_event)
TENURE_UNSUPPORTED(sanlock_inq_lockspace)
TENURE_UNSUPPORTED(sanlock_lookup_rindex)
TENURE_UNSUPPORTED(sanlock_read_resource_owners)
TENURE_UNSUPPORTED(sanlock_rebuild_rindex)
TENURE_UNSUPPORTED(sanlock_reg_event)
TENURE_UNSUPPORTED(sanlock_request)
TENURE_UNSUPPORTED(sanlock_res_to_str)
TENURE_UNSUPPORTED(sanlock_set_event)
TENURE_UNSUPPORTED(sanlock_str_to_lockspace)
TENURE_UNSUPPORTED(sanlock_str_to_res)
TENURE_UNSUPPORTED(sanlock_test_resource_owners)
TENURE_UNSUPPORTED(sanlock_update_rindex)

// These return a length, and 0 for a failure.
extern "C" size_t sanlock_path_export() { return not_for_this_program(__func__), 0; }
extern "C" size_t sanlock_path_import() { return not_for_this_program(__func__), 0; }
