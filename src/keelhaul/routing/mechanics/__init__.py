"""What any router must do, whatever its policy: admit, send, watch and retry."""
