"""Clinics with many records a patient, from enrollment to delivery."""
