"""What each device is sent."""
